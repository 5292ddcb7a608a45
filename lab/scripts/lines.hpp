#pragma once

// Visits as lines of JSON. Each has a list of records for "client" and for "server", and each
// record its "size" on the wire.

#include "cover/learn/transcript.hpp"
#include "cover/model/site_model.hpp"

namespace refract::cover {

void print_line(const RecordSizes& sizes);
// With what each record holds, and the client's random.
void print_line(const Transcript& transcript);

// What the latter printed: transcripts without their times.
std::vector<Transcript> read_transcripts(const std::string& path);
// Each line is a list of strings. It stops after `count`.
std::vector<std::vector<std::string>> read_requests(const std::string& path, size_t count);

}  // namespace refract::cover
