refract_library(tunnel refract_crypto refract_tls absl::btree absl::flat_hash_set absl::flat_hash_map
  absl::strings)
