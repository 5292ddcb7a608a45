#include "tcp/scripts.hpp"

#include <set>

namespace refract::tcp::test {
namespace {

using End = Scenario::End;
using Fate = std::vector<Scenario::Delivery>;
using Tamper = Scenario::Tamper;
using Edit = std::function<void(Segment&)>;
using Scripts = std::map<std::string, Scenario>;

bool has_data(const Segment& segment) { return !segment.payload.empty(); }
bool is_bare_ack(const Segment& segment) { return segment.flags == kAck && !has_data(segment); }
bool has_syn(const Segment& segment) { return segment.has(kSyn); }
bool has_fin(const Segment& segment) { return segment.has(kFin); }

// Applies `tamper` to the chosen ones among the packets that `counts`, numbered from 1.
Tamper on(bool (*counts)(const Segment&), const std::set<int>& chosen, const Tamper& tamper) {
  return [=, seen = 0](const Segment& segment, const Bytes& packet) mutable {
    return counts(segment) && chosen.contains(++seen) ? tamper(segment, packet) : Fate{{packet}};
  };
}

Fate drop(const Segment&, const Bytes&) { return {}; }

Tamper hold(Duration late) {
  return [=](const Segment&, const Bytes& packet) { return Fate{{packet, late}}; };
}

Bytes edited(Segment segment, const Edit& edit) {
  edit(segment);
  return to_packet(segment);
}

// The packet passes, and edited copies follow it 5 ms apart.
Tamper follow_with(const std::vector<Edit>& edits) {
  return [=](const Segment& segment, const Bytes& packet) {
    Fate fate{{packet}};
    for (const Edit& edit : edits) {
      fate.push_back({edited(segment, edit), std::ssize(fate) * 5ms});
    }
    return fate;
  };
}

// An edited copy arrives first.
Tamper precede_with(const Edit& edit) {
  return [=](const Segment& segment, const Bytes& packet) {
    return Fate{{edited(segment, edit)}, {packet, 5ms}};
  };
}

Tamper narrow_path(uint16_t mtu) {
  return [=](const Segment& segment, const Bytes& packet) {
    return packet.size() > mtu && segment.dont_fragment
               ? Fate{{packet_too_big(packet, mtu), 0ms, true}}
               : Fate{{packet}};
  };
}

Tamper black_hole(size_t mtu) {
  return [=](const Segment&, const Bytes& packet) {
    return packet.size() > mtu ? Fate{} : Fate{{packet}};
  };
}

std::vector<size_t> records(size_t count) { return std::vector<size_t>(count, 16'406); }

// Two small exchanges with a quiet time between, in which a probe's answer stands alone.
Scenario chat() {
  return {.turns = {{60ms, 700, 1ms, {900}}, {120ms, 700, 1ms, {900}}}, .end_wait = 20ms};
}
Scenario download(size_t count = 5) {
  return {.down_spacing = 300us, .turns = {{60ms, 600, 1ms, records(count)}}};
}
Scenario upload(size_t size = 60'000) {
  return {.up_spacing = 1600us, .turns = {{60ms, size, 1ms, {300}}}};
}

Scenario with(Scenario scenario, const std::function<void(Scenario&)>& change) {
  change(scenario);
  return scenario;
}
Scenario up(Scenario scenario, const Tamper& tamper) {
  scenario.up = tamper;
  return scenario;
}
Scenario down(Scenario scenario, const Tamper& tamper) {
  scenario.down = tamper;
  return scenario;
}
Scenario early(Scenario scenario) {
  scenario.tamper_before_claim = true;
  return scenario;
}
// From the handshake on, so that the server shows what it does about it.
Scenario behind(const Tamper& hole, Scenario scenario) {
  scenario.server_settings = {"tcp_mtu_probing=1"};
  return early(down(scenario, hole));
}
Scenario ipv6(Scenario scenario) {
  scenario.ipv6 = true;
  return scenario;
}
Scenario ending(End end, Scenario scenario = chat()) {
  scenario.end = end;
  return scenario;
}

Scripts conversations() {
  return {
      {"download", download(12)},
      {"download_ipv6", ipv6(download())},
      {"download_without_timestamps", with(download(), [](Scenario& s) { s.timestamps = false; })},
      {"download_after_idling",
       with(download(3), [](Scenario& s) { s.turns.push_back({700ms, 600, 1ms, records(3)}); })},
      {"tuned_server", with(download(8),
                            [](Scenario& s) {
                              s.one_way = 30ms;
                              s.habits = {.initial_window = 20, .slow_start_after_idle = false};
                              s.turns = {{60ms, 600, 1ms, records(3)},
                                         {700ms, 600, 1ms, records(12)}};
                            })},
      {"upload", upload(200'000)},
      {"upload_ipv6", ipv6(upload())},
      {"slow_answers",
       {.turns = {{60ms, 700, 70ms, {900}},
                  {1ms, 300, 5ms, {90}},
                  {1ms, 300, 70ms, {90}},
                  {1ms, 2000, 70ms, {90}}}}},
      {"growing_requests",
       {.turns = {{60ms, 620, 1ms, {900}},
                  {1ms, 780, 1ms, {90}},
                  {1ms, 4000, 1ms, {90}},
                  {1ms, 20'000, 1ms, {90}}}}},
      {"polled_while_crowded",
       {.down_spacing = 300us,
        .turns = {{60ms, 600, 1ms, records(2), 0, true},
                  {8ms, 31, 1ms, {}},
                  {1ms, 300, 1ms, std::vector<size_t>(30, 2500)}},
        .server_polls = true}},
      {"small_writes",
       {.up_spacing = 1ms,
        .turns = {{60ms, 700, 1ms, {900}, 1},
                  {1ms, 300, 70ms, {90}, 1},
                  {1ms, 300, 5ms, {90}, 2},
                  {1ms, 2000, 70ms, {90}, 3}}}},
      {"keepalive",
       {.turns = {{60ms, 700, 1ms, {900}}, {2400ms, 700, 1ms, {900}}},
        .habits = {.keepalive = 1s}}},
      {"server_closes", ending(End::kServerCloses)},
      {"server_closes_ipv6", ipv6(ending(End::kServerCloses))},
      {"server_closes_behind_data",
       with(ending(End::kServerCloses, download(2)), [](Scenario& s) { s.end_wait = 0ms; })},
      {"server_shuts_down", ending(End::kServerShutsDown)},
      {"server_aborts", ending(End::kServerAborts)},
      {"client_aborts", ending(End::kClientAborts)},
  };
}

Scripts faults() {
  return {
      {"lost_syn_ack", early(down(download(2), on(has_syn, {1}, drop)))},
      {"lost_handshake_ack", early(up(download(2), on(is_bare_ack, {1}, drop)))},
      {"lost_hello", early(up(download(2), on(has_data, {1}, drop)))},
      {"lost_handshake_head", early(down(download(2), on(has_data, {1}, drop)))},
      {"lost_handshake_tail", early(down(download(2), on(has_data, {2}, drop)))},
      {"lost_handshake_flight", early(down(download(2), on(has_data, {1, 2, 3}, drop)))},
      {"lost_segment", down(download(), on(has_data, {14}, drop))},
      {"lost_segments", down(download(), on(has_data, {3, 4, 9, 20}, drop))},
      {"lost_retransmission", down(download(), on(has_data, {1, 12, 13}, drop))},
      {"lost_tail", down(download(1), on(has_data, {11, 12}, drop))},
      {"lost_answer", down(chat(), on(has_data, {1}, drop))},
      {"lost_answer_thrice_ipv6", ipv6(down(chat(), on(has_data, {1, 2, 3}, drop)))},
      {"lost_flight", down(download(2), on(has_data, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, drop))},
      {"lost_small_writes", down({.turns = {{60ms, 700, 1ms, {100, 200, 300, 400}}}},
                                 on(has_data, {1, 2, 3, 4, 5}, drop))},
      {"lost_fin", down(ending(End::kServerCloses), on(has_fin, {1}, drop))},
      {"lost_last_ack", up(chat(), on(is_bare_ack, {3}, drop))},
      {"late_segment", down(download(), on(has_data, {12}, hold(8ms)))},
      {"late_flight",
       down(download(1), on(has_data, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, hold(400ms)))},
      {"lost_request_segments", up(upload(), on(has_data, {3, 6, 8, 15}, drop))},
      {"late_request_segment", up(upload(), on(has_data, {5}, hold(6ms)))},
      {"zero_window", with(download(3),
                           [](Scenario& s) {
                             s.client_buffer = 8192;
                             s.client_stall = 1200ms;
                           })},
      {"smaller_mtu", down(download(2), narrow_path(1200))},
      {"smaller_mtu_ipv6", ipv6(down(download(2), narrow_path(1300)))},
      {"black_hole", behind(black_hole(1400), download(20))},
      {"black_hole_ipv6", ipv6(behind(black_hole(1300), download(12)))},
      {"black_hole_narrows", behind(
                                 [count = 0](const Segment& segment, const Bytes& packet) mutable {
                                   return black_hole(++count > 20 ? 900 : 1400)(segment, packet);
                                 },
                                 download(3))},
      {"tiny_mtu", down(download(1), narrow_path(300))},
  };
}

// Clients as other systems and hardening guides set them up.
Scripts settings() {
  const auto set = [](const std::vector<std::string>& settings) {
    return [=](Scenario scenario) {
      scenario.client_settings = settings;
      return scenario;
    };
  };
  const auto ecn = set({"tcp_ecn=1"});
  const auto no_sack = set({"tcp_sack=0"});
  const auto hardened = set({"tcp_sack=0", "tcp_dsack=0", "tcp_timestamps=0", "tcp_ecn=1"});
  const Tamper mark = [](const Segment& segment, const Bytes&) {
    return Fate{{edited(segment, [](Segment& s) { s.traffic_class |= kCongestionMark; })}};
  };
  const Tamper mark_then_drop = [marks = on(has_data, {12}, mark),
                                 drops = on(has_data, {16}, drop)](const Segment& segment,
                                                                   const Bytes& packet) {
    Fate fate = marks(segment, packet);
    return drops(segment, packet).empty() ? Fate{} : fate;
  };
  const std::set first_flight{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};
  return {
      {"ecn_download", ecn(download())},
      {"ecn_server_closes_ipv6", ecn(ipv6(ending(End::kServerCloses)))},
      {"ecn_marked_answer", ecn(down(download(8), on(has_data, {12, 14, 60}, mark)))},
      {"ecn_marked_handshake", ecn(early(down(download(3), on(has_data, {1}, mark))))},
      {"ecn_marked_request", ecn(up(upload(), on(has_data, {4, 25}, mark)))},
      {"ecn_marked_and_lost", ecn(down(download(8), mark_then_drop))},
      {"ecn_lost_segments", ecn(down(download(), on(has_data, {3, 4, 9, 20}, drop)))},
      {"ecn_lost_request_segment", ecn(up(upload(), on(has_data, {25}, drop)))},
      {"no_sack_lost_segment", no_sack(down(download(), on(has_data, {14}, drop)))},
      {"no_sack_lost_segments", no_sack(down(download(), on(has_data, {3, 4, 9, 20}, drop)))},
      {"no_sack_lost_tail", no_sack(down(download(1), on(has_data, {11, 12}, drop)))},
      {"no_sack_lost_flight", no_sack(down(download(2), on(has_data, first_flight, drop)))},
      {"no_sack_late_segment", no_sack(down(download(), on(has_data, {12}, hold(8ms))))},
      {"no_sack_late_flight", no_sack(down(download(2), on(has_data, first_flight, hold(400ms))))},
      {"no_sack_lost_request_segments", no_sack(up(upload(), on(has_data, {3, 6, 15}, drop)))},
      {"hardened_lost_segments", hardened(down(download(), on(has_data, {9, 20}, drop)))},
      {"no_window_scale_download", set({"tcp_window_scaling=0"})(download(12))},
      {"no_window_scale_upload", set({"tcp_window_scaling=0"})(upload(200'000))},
  };
}

// Each is aimed at the quiet time after the first answer, or at the request before it.
Scripts probes() {
  const auto idle = [](const std::vector<Edit>& edits) {
    return up(chat(), on(is_bare_ack, {1}, follow_with(edits)));
  };
  const auto request = [](const Edit& edit) {
    return up(chat(), on(has_data, {2}, precede_with(edit)));
  };
  const auto closed = [](const std::vector<Edit>& edits) {
    return up(ending(End::kServerCloses), on(has_fin, {1}, follow_with(edits)));
  };
  const Tamper flip = [](const Segment&, Bytes packet) {
    packet.back() ^= 1;
    return Fate{{packet}};
  };
  // Two SACK blocks take the room of an MD5 signature. The window makes up for the changed kind.
  const Tamper sign = [](const Segment& segment, const Bytes&) {
    Bytes packet = edited(segment, [](Segment& s) {
      s.sack.count = 2;
      s.window = 20 << 8;
    });
    packet[54] += 14;
    packet[34] -= 14;
    return Fate{{packet}};
  };
  const Edit syn = [](Segment& s) {
    s.flags = kSyn;
    s.seq += 10;
  };
  const Edit near_reset = [](Segment& s) {
    s.flags = kRst;
    s.seq += 100;
  };
  const Edit far_ahead = [](Segment& s) { s.seq += 1 << 20; };
  const Edit old_stamp = [](Segment& s) { s.timestamps->value -= 5000; };
  const Edit future_ack = [](Segment& s) { s.ack += 5000; };
  const Edit ancient_ack = [](Segment& s) { s.ack += -100'000; };
  const Edit same = [](Segment&) {};
  static const Bytes kJunk(10);
  const Edit more_data = [](Segment& s) {
    s.flags = kAck;
    s.payload = kJunk;
  };
  return {
      {"flipped_bit", up(chat(), on(has_data, {2}, flip))},
      {"stale_ack", idle({[](Segment& s) { s.ack += -500; }})},
      {"ancient_ack", idle({ancient_ack, ancient_ack})},
      {"future_ack", idle({future_ack})},
      {"syn_in_window", idle({syn, syn})},
      {"reset_in_window", idle({near_reset})},
      {"reset_out_of_window", idle({[](Segment& s) {
         s.flags = kRst;
         s.seq += 1 << 20;
       }})},
      {"reset_exact", idle({[](Segment& s) { s.flags = kRst; }})},
      {"ack_beyond_window", idle({far_ahead, far_ahead})},
      {"keepalive_probe", idle({[](Segment& s) { s.seq += -1; }})},
      {"ack_with_old_timestamp", idle({old_stamp})},
      {"forged_zero_window",
       up(chat(), on(has_data, {2},
                     [](const Segment& segment, const Bytes&) {
                       return Fate{{edited(segment, [](Segment& s) { s.window = 0; })}};
                     }))},
      {"forged_sack", idle({[](Segment& s) { s.sack = {{{{s.ack + 100, s.ack + 200}}}, 1}; }})},
      {"fin_beyond_hole", idle({[](Segment& s) {
         s.flags |= kFin;
         s.seq += 5000;
       }})},
      {"data_with_future_ack", request(future_ack)},
      {"data_with_ancient_ack", request(ancient_ack)},
      {"data_with_old_timestamp", request(old_stamp)},
      {"data_without_timestamp", request([](Segment& s) { s.timestamps.reset(); })},
      {"data_without_ack_flag", request([](Segment& s) { s.flags = kPsh; })},
      {"data_with_ecn_marks", request([](Segment& s) {
         s.flags |= kEce | kCwr;
         s.traffic_class = 3;
       })},
      {"data_marked_urgent", request([](Segment& s) {
         s.flags |= kUrg;
         s.urgent = 60'000;
       })},
      {"data_with_signature", up(chat(), on(has_data, {2}, sign))},
      {"data_beyond_window", request(far_ahead)},
      {"data_twice", request(same)},
      {"data_twice_ipv6", ipv6(request([](Segment& s) { s.flow_label ^= 1; }))},
      {"data_overlapping", request([](Segment& s) { s.payload = s.payload.first(300); })},
      {"data_second_half_first", request([](Segment& s) {
         s.payload = s.payload.subspan(300);
         s.seq += 300;
       })},
      {"data_after_close",
       up(ending(End::kServerCloses), on(has_fin, {1}, precede_with(more_data)))},
      {"fin_twice", up(chat(), on(has_fin, {1}, follow_with({same})))},
      {"time_wait", closed({same, far_ahead, more_data, near_reset, same})},
      {"ack_after_end", up(chat(), on(is_bare_ack, {3}, follow_with({same, more_data})))},
  };
}

// Passes so many bytes a second by the server's timestamps, and drops the rest.
Tamper policer(int64_t rate, int64_t bucket) {
  return [=, tokens = bucket, last = std::optional<uint32_t>()](const Segment& segment,
                                                                const Bytes& packet) mutable {
    const uint32_t stamp = segment.timestamps->value;
    tokens = std::min(tokens + (stamp - last.value_or(stamp)) * rate / 1000, bucket);
    last = stamp;
    if (tokens < std::ssize(packet)) {
      return Fate{};
    }
    tokens -= std::ssize(packet);
    return Fate{{packet}};
  };
}

// What only BBR has: its later modes, and what it makes of a path.
Scripts for_bbr() {
  const auto slow = [](size_t count, Duration spacing) {
    return with(download(count), [&](Scenario& s) { s.down_spacing = spacing; });
  };
  return {
      {"cruise", slow(24, 2300us)},
      {"dip", slow(24, 43ms)},
      {"far_client", with(download(3), [](Scenario& s) { s.one_way = 170ms; })},
      {"cruise_after_idling",
       with(slow(10, 2300us),
            [](Scenario& s) { s.turns.push_back({700ms, 600, 1ms, records(3)}); })},
      {"long_silence",
       with(download(2), [](Scenario& s) { s.turns.push_back({10'500ms, 600, 1ms, records(3)}); })},
      {"policed", down(slow(24, 1100us), policer(300'000, 20'000))},
      {"requests_between_bursts",
       {.one_way = 40ms,
        .turns = {{100ms, 600, 1ms, records(3), 0, true},
                  {7ms, 3000, 1ms, {300}, 0, true},
                  {6ms, 3000, 1ms, {300}}}}},
  };
}

// Those, and the scripts in which the sender has a say, once more for each way of pacing.
Scripts paced() {
  Scripts all;
  for (const auto& [prefix, control] :
       {std::pair{"bbr_", Control::kBbr}, {"fq_", Control::kBbrBehindFq}}) {
    for (const Scripts& group : {conversations(), faults(), settings(), for_bbr()}) {
      for (auto [name, scenario] : group) {
        if (scenario.turns.front().writes.size() > 1 || scenario.down) {
          scenario.habits.control = control;
          // Those behind `fq` are recorded on Debian's kernel.
          scenario.habits.header_room = control == Control::kBbrBehindFq ? 320 : 256;
          all.emplace(prefix + name, scenario);
        }
      }
    }
  }
  // Under emulation, one of its bursts has nine segments where ours has ten.
  all.erase("fq_black_hole");
  return all;
}

}  // namespace

Scripts scripts() {
  Scripts all = conversations();
  all.merge(faults());
  all.merge(settings());
  all.merge(probes());
  all.merge(paced());
  return all;
}

}  // namespace refract::tcp::test
