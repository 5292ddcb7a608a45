refract_library(wire fmt::fmt absl::hash absl::strings)
target_sources(refract_wire PRIVATE backplane/mac.cpp backplane/packer.cpp)
