// The real client's core with the lab's users, in virtual time. It reads one user a line, as
// bench/model.py writes them, and answers each with a line.

#include <iostream>

#include "io/system/files.hpp"
#include "trainer.hpp"
#include "user.hpp"

namespace refract::model {
namespace {

using client::Site;
using client::World;
using nlohmann::json;

Duration milliseconds(const json& number) { return web::from_seconds(number.get<double>() / 1e3); }

std::vector<Site> sites_of(const json& task) {
  std::vector<Site> sites;
  for (const json& decoy : task["decoys"]) {
    sites.push_back({to_bytes(as_bytes(io::read_file(decoy["profile"].get<std::string>()))),
                     milliseconds(decoy["round_trip_ms"]),
                     decoy["gated"] ? Site::Route::kTapped : Site::Route::kUntapped});
    sites.back().refused = decoy.value("plain_share", task.value("plain_share", 0.0));
  }
  return sites;
}

User::Lines act(User user, const json& task) {
  const std::string activity = task["activity"];
  user.hello = task.value("hello", user.hello);
  const web::Dice dice(task["user"].get<std::string>());
  if (activity == "browse" || activity == "linger") {
    return user.browse(task["seed"], dice, task["amount"], activity == "linger");
  }
  if (activity == "replay") {
    return user.replay(task["session"]);
  }
  if (activity == "poll") {
    return user.poll(task["amount"]);
  }
  if (activity == "knock") {
    return user.knock(dice, task["amount"]);
  }
  if (activity == "copy") {
    return user.copy(task["amount"]);
  }
  if (activity == "talk") {
    return user.talk(task["amount"], milliseconds(task["interval_ms"]));
  }
  if (activity == "streams") {
    return user.churn(dice, task["amount"]);
  }
  if (activity == "video") {
    return user.watch_video();
  }
  if (activity == "crashes") {
    return user.outlive_crashes(dice, task["amount"]);
  }
  if (activity == "chat") {
    return user.chat(dice);
  }
  return activity == "download" ? user.transfer(task["amount"], 0)
                                : user.transfer(0, task["amount"]);
}

json run(const json& task) {
  client::Scheduler scheduler;
  scheduler.thrift = task.value("thrift", scheduler.thrift);
  scheduler.ports = task.value("ports", scheduler.ports);
  if (task.contains("most_busy")) {
    scheduler.most_busy = task["most_busy"].get<float>();
  }
  const uint64_t seed = web::hash_name(task["user"].get<std::string>());
  Trainer trainer(task);
  const client::PageForecaster forecaster = std::bind_front(&Trainer::forecast, &trainer);
  scheduler.page_forecaster = &forecaster;
  World world(sites_of(task), seed, scheduler);
  trainer.watch(world);
  world.stall = milliseconds(task.value("stall_ms", json(0)));
  world.up = {task["up_mbit_s"].get<double>() * 1e6, task["loss"]};
  world.down = {task["down_mbit_s"].get<double>() * 1e6, task["loss"]};
  world.up.repeats_take_time = world.down.repeats_take_time = true;
  const auto rest = [&] { world.run(600s, [&] { return world.client().flow_count() == 0; }); };
  // A new client first fetches its decoys' profiles, once for good.
  if (!task.value("newcomer", false)) {
    world.run(11s);
    rest();
  }
  if (task.contains("queue_ms")) {
    world.up.queue = world.down.queue = milliseconds(task["queue_ms"]);
    world.up.queues_all = true;
  }
  world.up.bytes = world.down.bytes = 0;
  for (Site& site : world.sites) {
    site.flows = 0;
    site.played.clear();
  }

  crypto::Random random(seed);
  json answer;
  answer["lines"] = act({world,
                         task["scheduler"] == "direct"
                             ? direct(world, milliseconds(task["round_trip_ms"]), random)
                             : proxied(world, std::bind_front(&Trainer::note_written, &trainer)),
                         std::bind_front(&Trainer::load, &trainer)},
                        task);
  world.run(1s);
  rest();
  trainer.write_samples();
  answer["wire_bytes"] = world.up.bytes + world.down.bytes;
  for (const Site& site : world.sites) {
    answer["flows"].push_back(site.flows);
    if (task.contains("measure_visits")) {
      answer["visits"].push_back(client::measure_visits(site));
    }
  }
  return answer;
}

}  // namespace
}  // namespace refract::model

int main() {
  for (std::string line; std::getline(std::cin, line);) {
    std::cout << refract::model::run(nlohmann::json::parse(line)) << '\n' << std::flush;
  }
}
