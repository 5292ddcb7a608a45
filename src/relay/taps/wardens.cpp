#include "relay/taps/wardens.hpp"

#include "wire/backplane/unpack.hpp"

namespace refract::relay {

using namespace backplane;

void Wardens::set_fleet(const Settings& settings) {
  // A shard's watches of half a second, at ten times its planned load.
  constexpr size_t kMostQuestions = 1024;
  const std::vector<config::Warden>& listed = settings.fleet().wardens;
  std::erase_if(wardens_, [&](const auto& known) {
    return std::ranges::count(listed, known.first, &config::Node::id) == 0;
  });
  for (const config::Warden& each : listed) {
    Warden& warden = wardens_[each.id];
    warden.id = {each.id};
    warden.endpoint = {each.address, each.port};
    warden.key = settings.pair_key(each.id);
  }
  questions_.resize(listed.empty() ? 0 : kMostQuestions);
  port_.group().set_wardens(settings.fleet());
}

void Wardens::report_due(Instant now) {
  for (auto& [id, warden] : wardens_) {
    Report report{
        .boot = port_.self().boot, .floor = warden.channel.floor(), .briefed = warden.briefed};
    for (const auto& [tap_id, tap] : port_.group().taps()) {
      if (tap.warden() == id && !tap.is_new()) {
        (tap.standing(now) >= Standing::kLate ? report.lacked : report.prompt).add(tap_id);
      }
    }
    if (warden.next_report <= now || report.lacked != warden.reported.lacked) {
      warden.next_report = now + kReportInterval;
      warden.reported = report;
      warden.send(port_.self(), port_.urgent_sink(), report, now);
    }
  }
}

Duration Wardens::ask(const Tap& tap, const FlowId& flow, Instant now) {
  const auto warden = wardens_.find(tap.warden());
  if (warden == wardens_.end()) {
    return kReportLife;
  }
  ++serial_;
  questions_[serial_ % questions_.size()] = {serial_, warden->first, {flow, tap.id, now}};
  warden->second.send(port_.self(), port_.urgent_sink(), StandIn{serial_, tap.id}, now);
  return std::min(warden->second.round_trip, kReportLife);
}

bool Wardens::open(ByteView datagram, Instant now,
                   const std::function<void(const Answer&)>& handle) {
  const auto message = only_message(datagram);
  const auto found = message ? wardens_.find(message->header.from.node) : wardens_.end();
  if (found == wardens_.end() ||
      !is_authentic(port_.self(), found->second.key, message->header, message->body.data())) {
    return false;
  }
  if (message->header.kind == Kind::kBriefing) {
    return take_briefing(found->second, *message, now);
  }
  const auto reply = message->as<StandIn>();
  if (message->header.kind != Kind::kStandInReply || !reply ||
      !found->second.channel.is_fresh(port_.self(), message->header)) {
    return false;
  }
  const Question& question = questions_[reply->serial % questions_.size()];
  if (question.serial == reply->serial && question.warden == found->first) {
    Answer answer = question.answer;
    answer.closed_by = now - std::clamp<Duration>(reply->closed_for, 0s, kLongLinger);
    handle(answer);
  }
  return true;
}

// An older briefing must not take back a doubt that the warden has seen us acknowledge.
bool Wardens::take_briefing(Warden& warden, const Message& message, Instant now) {
  const auto briefing = message.as<Briefing>();
  const Instant sent = message.header.time;
  if (!briefing || (briefing->boot == warden.channel.boot && sent < warden.briefed) ||
      !warden.accept_answer(port_.self(), message.header, *briefing)) {
    return false;
  }
  warden.briefed = sent;
  warden.round_trip = now - briefing->echo;
  port_.group().note_briefing(warden.id.node, *briefing, now);
  return true;
}

}  // namespace refract::relay
