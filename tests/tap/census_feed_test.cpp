#include "io/tap/census_feed.hpp"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/wait.h>

#include "tap/data_path.hpp"
#include "tap/frames.hpp"

namespace refract::tap::test {
namespace {

std::unique_ptr<DataPath> started_path() {
  std::unique_ptr<DataPath> path = kernel_path();
  crypto::Random random(1);
  start_empty(*path->tables().shared, small_fleet().taps[0], DataPath::kGeometry, random,
              path->now());
  return path;
}

// In this suite, since each kernel's verifier must accept the census's programs too.
TEST(Verifier, ACensusSeesALinkAndItsMirrorAndChangesNoFrame) {
  const std::unique_ptr<DataPath> path = started_path();
  census::Counter in_line({}, {});
  census::Counter mirrored({}, {});
  io::CensusFeed feed(in_line, "/sys/fs/bpf");
  io::CensusFeed mirror(mirrored, std::vector<std::string>{"west-far"});
  const auto visit = [&](Connection connection, Interface near, Interface far) {
    Bytes server_hello = hello_with({}, 3000);
    server_hello[5] = 2;
    for (uint64_t i = 0; i < census::Counter::kLeastReported; ++i, ++connection.id.client_isn) {
      ++connection.id.key.client.port;
      for (const auto& [from, packet] :
           {std::pair(near, connection.syn()), std::pair(far, connection.syn_ack()),
            std::pair(near, connection.up(0, hello_with({}))),
            std::pair(far, connection.packet(Side::kDecoy, tcp::kAck, 0, 517, server_hello)),
            std::pair(far, connection.down(3000, 100))}) {
        const Bytes frame = connection.frame(from == near ? Side::kClient : Side::kDecoy, packet);
        EXPECT_EQ(path->send(from, frame).to(from == near ? far : near), std::vector<Bytes>{frame});
      }
    }
    EXPECT_TRUE(feed.read() && mirror.read());
  };
  visit(Connection::ipv6(), Interface::kClient, Interface::kDecoy);
  visit({.shim = hex("8100 0007 0800")}, Interface::kClient, Interface::kDecoy);
  for (const census::Counter* counter : {&in_line, &mirrored}) {
    const census::Census census = counter->census({});
    EXPECT_EQ(census.servers.size(), 2U);
    for (const auto& [address, server] : census.servers) {
      EXPECT_THAT((std::array{server.client_hellos, server.server_hellos,
                              server.syns.sightings().size(), server.syn_acks.sightings().size()}),
                  testing::Each(census::Counter::kLeastReported));
    }
  }
  EXPECT_FALSE(feed.is_cut_off());

  // A server on the clients' side.
  visit({{{endpoint("198.18.9.9:40000"), endpoint("198.18.1.1:443")}}}, Interface::kDecoy,
        Interface::kClient);
  EXPECT_EQ(in_line.size(), 2U);
}

TEST(Verifier, ATallySeesWhatListedDecoysSendAndNothingElse) {
  const std::unique_ptr<DataPath> path = started_path();
  const Connection listed;
  const Connection other = Connection::ipv6();
  path->tables().shared->decoys.add(listed.id.key.decoy);
  census::Tallier tallier;
  io::CensusFeed feed(tallier, "/sys/fs/bpf");
  const auto send = [&](const Connection& connection, const Bytes& packet, Interface from) {
    path->send(from, connection.frame(Side::kDecoy, packet));
    EXPECT_TRUE(feed.read());
    return tallier.open();
  };
  EXPECT_EQ(send(other, other.syn_ack(), Interface::kDecoy), 0U);
  EXPECT_EQ(send(listed, listed.syn_ack(), Interface::kClient), 0U);
  EXPECT_EQ(send(listed, listed.syn_ack(), Interface::kDecoy), 1U);
  EXPECT_EQ(
      send(listed, listed.packet(Side::kDecoy, tcp::kAck | tcp::kFin, 0, 0), Interface::kDecoy),
      0U);
}

TEST(CensusFeed, TheDataPathCopiesOnlyWhileSomebodyReads) {
  const std::unique_ptr<DataPath> path = started_path();
  const bool& copies = path->tables().shared->takes_census;
  census::Counter counter({}, {});
  {
    std::optional<io::CensusFeed> first(std::in_place, counter, "/sys/fs/bpf");
    const io::CensusFeed second(counter, "/sys/fs/bpf");
    EXPECT_TRUE(first->is_cut_off());
    first.reset();
    EXPECT_TRUE(copies && !second.is_cut_off());
  }
  EXPECT_FALSE(copies);

  path->tables().shared->takes_census = true;
  const Bytes syn = Connection().frame(Side::kClient, Connection().syn());
  EXPECT_EQ(path->send(Interface::kClient, syn).to(Interface::kDecoy), std::vector<Bytes>{syn});
  EXPECT_FALSE(copies);
}

TEST(CensusFeed, ARingIsFreedOnceItsReadersDescriptorsAreClosed) {
  const std::unique_ptr<DataPath> path = started_path();
  const io::Maps maps(io::Path("/sys/fs/bpf"));
  const io::Descriptor folder(open("/sys/fs/bpf", O_RDONLY | O_CLOEXEC));
  census::Counter counter({}, {});
  const auto has_ring = [&] {
    io::end_abandoned_census(maps, folder);
    uint32_t id = 0;
    return bpf_map_lookup_elem(maps.fd("rings"), &kCensusRing, &id) == 0;
  };
  const pid_t reader = fork();
  if (reader == 0) {
    const io::CensusFeed feed(counter, "/sys/fs/bpf");
    _exit(has_ring() ? 0 : 1);
  }
  int status = -1;
  waitpid(reader, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_FALSE(has_ring());
}

}  // namespace
}  // namespace refract::tap::test
