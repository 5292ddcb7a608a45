refract_library(sim refract_sim_tls_server refract_tap refract_relay refract_warden refract_client)
target_include_directories(refract_sim PRIVATE ${PROJECT_SOURCE_DIR}/tests PUBLIC ${PROJECT_SOURCE_DIR})
