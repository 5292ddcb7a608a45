#include "io/survey/net_log.hpp"

#include <gmock/gmock.h>

namespace refract::io {
namespace {

using testing::ElementsAre;
using testing::Pair;

TEST(NetLog, NamesOnlyWhatPagesFetchedWithGetFromTheUsualPort) {
  const auto fetched = fetched_by_pages(R"({"constants":{},
"events": [
{"params":{"initiator":"not an origin","method":"GET","url":"https://update.example/"},"type":2},
{"params":{"initiator":"https://a.example","method":"GET","url":"https://b.example/1.jpg"},"type":2},
{"params":{"initiator":"https://a.example","method":"POST","url":"https://c.example/"},"type":2},
{"params":{"initiator":"https://a.example","method":"GET","url":"http://d.example/"},"type":2},
{"params":{"initiator":"https://a.example","method":"GET","url":"https://e.example:8443/"}},
{"params":{"initiator":"https://a.example","method":"GET","url":"https://f.example@g.example/"}},
{"params":{"initiator":"https://a.example","method":"GET","url":"https://b.example/2.jpg"}}],
{"params":{"initiator":"https://a.example","method":"GET","url":"https://h.exa)");
  EXPECT_THAT(fetched, ElementsAre(Pair("b.example", ElementsAre("https://b.example/1.jpg",
                                                                 "https://b.example/2.jpg"))));
}

}  // namespace
}  // namespace refract::io
