refract_test(tap refract_io_tap refract_relay PkgConfig::pcap)
