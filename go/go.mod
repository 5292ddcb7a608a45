module refraction-relay.example/refract

go 1.19
