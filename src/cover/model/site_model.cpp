#include "cover/model/site_model.hpp"

#include <bit>
#include <utility>

namespace refract::cover {
namespace {

// For an object that the page lacks so far. A site may have no other.
constexpr int kTries = 64;

class Tour {
 public:
  Tour(const SiteModel& model, uint64_t seed)
      : model_(model),
        random_(seed),
        greeting_(model.greetings.at(random_.below(UINT16_MAX + 1))),
        opening_(&any_of(model.openings)) {}

  RecordSizes make() && {
    for (uint32_t left = model_.page_counts.draw(random_); left > 0; --left) {
      const uint32_t page = model_.pages.draw(random_);
      const std::vector<uint32_t> objects = objects_of(model_.objects[page]);
      fetch({&page, 1}, SiteModel::afterword_kind(true, left == 1 && objects.empty()));
      for (std::span rest(objects); !rest.empty();) {
        const std::span together = rest.first(model_.multiplexed ? rest.size() : 1);
        rest = rest.subspan(together.size());
        fetch(together, SiteModel::afterword_kind(false, left == 1 && rest.empty()));
      }
    }
    return std::move(sizes_);
  }

 private:
  template <typename T>
  const T& any_of(const std::vector<T>& all) {
    return all[random_.below(all.size())];
  }

  std::vector<uint32_t> objects_of(const SiteModel::Object& page) {
    std::vector<uint32_t> objects;
    for (const uint32_t object : page.embeds) {
      if (std::ranges::count(cached_, object) == 0) {
        cached_.push_back(objects.emplace_back(object));
      }
    }
    const size_t wanted = model_.object_counts.size() == 0 ? 0 : model_.object_counts.draw(random_);
    for (int tries = 0; objects.size() < wanted && tries < kTries; ++tries) {
      if (const uint32_t object = model_.shared_objects.draw(random_);
          std::ranges::count(objects, object) == 0) {
        objects.push_back(object);
        tries = 0;
      }
    }
    return objects;
  }

  void add(Side side, size_t content) {
    sizes_[side].push_back(std::min(kRecordFrame + content, kMaxRecordSize));
  }

  void fetch(std::span<const uint32_t> objects, size_t afterword_kind) {
    std::vector<Answer> answers;
    for (const uint32_t index : objects) {
      const SiteModel::Object& object = model_.objects[index];
      const bool greets = opening_ != nullptr || !model_.multiplexed;
      add(Side::kClient, std::exchange(carried_, 0) + object.request_size + greets * greeting_);
      answers.push_back(object.answer);
    }
    if (opening_ != nullptr) {
      open(*std::exchange(opening_, nullptr), answers.front());
    }
    for (const uint16_t size : cut(objects, answers)) {
      add(Side::kServer, size);
      answered_ += size;
    }
    if (const auto& afterwords = model_.afterwords[afterword_kind]; !afterwords.empty()) {
      const SiteModel::Afterword& afterword = any_of(afterwords);
      for (const Side side : kSides) {
        std::ranges::copy(afterword.records[side], std::back_inserter(sizes_[side]));
      }
      carried_ = afterword.carried;
    }
  }

  std::vector<uint16_t> cut(std::span<const uint32_t> objects, std::span<const Answer> answers) {
    const size_t age = SiteModel::age_after(answered_);
    const SiteModel::Occasion occasion{{objects.begin(), objects.end()}, age, answers[0].head == 0};
    if (const auto found = model_.routines.find(occasion); found != model_.routines.end()) {
      if (const uint32_t recorded = found->second.odds.draw(random_); recorded > 0) {
        return found->second.cuts[recorded];
      }
    }
    return write_answers(answers, model_.frame,
                         model_.congestions[model_.congestion_odds[age].draw(random_)]);
  }

  void open(const SiteModel::Opening& opening, Answer& first) {
    const uint16_t request = sizes_.client.front();
    sizes_ = opening.records;
    sizes_.client.insert(sizes_.client.begin() + opening.before_request, request);
    if (opening.takes_head) {
      sizes_.server.back() += std::exchange(first.head, 0);
    }
  }

  const SiteModel& model_;
  crypto::Random random_;
  uint32_t greeting_;
  // Null once it has been played.
  const SiteModel::Opening* opening_;
  std::vector<uint32_t> cached_;
  uint32_t carried_ = 0;
  uint64_t answered_ = 0;
  RecordSizes sizes_;
};

}  // namespace

void Odds::add(uint32_t number, uint64_t weight) {
  if (weight > 0) {
    numbers_.push_back(number);
    sums_.push_back(weight + (sums_.empty() ? 0 : sums_.back()));
  }
}

uint32_t Odds::draw(crypto::Random& random) const {
  return numbers_[std::ranges::upper_bound(sums_, random.below(sums_.back())) - sums_.begin()];
}

size_t SiteModel::age_after(uint64_t bytes) {
  return std::min<size_t>(std::bit_width(bytes >> 15), kAges - 1);
}

RecordSizes draw(const SiteModel& model, uint64_t seed) { return Tour(model, seed).make(); }

}  // namespace refract::cover
