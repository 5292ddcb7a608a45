#pragma once

#include "crypto/random.hpp"
#include "tcp/follower.hpp"

namespace refract::relay {

// How the path between the taps and a decoy loses and reorders packets. A relay's own packets do
// not cross that path, so it does the same to them.
struct Roughness {
  double loss = 0;
  double reordering = 0;
  // How long a reordered packet is held up.
  Duration hold{};

  // How much later than the others one packet arrives. Nothing if it is lost.
  [[nodiscard]] std::optional<Duration> draw(crypto::Random& random) const;
};

// Learns that from the real decoy's handshakes. A hole at the gate was made on the decoy's side, so
// nothing that a censor does to a flow counts here.
class RoughnessMeter {
 public:
  void add(const tcp::Trace& trace);
  [[nodiscard]] Roughness roughness() const;

 private:
  // Segments that had another close behind them, which would have shown a hole.
  double witnessed_ = 0;
  double lost_ = 0;
  double reordered_ = 0;
  // Over the reordered ones.
  std::chrono::duration<double> held_{};
};

}  // namespace refract::relay
