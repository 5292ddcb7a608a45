refract_library(client refract_tunnel refract_cover refract_bundle
                FOLDERS decoys flows health planning proxy tunnels)
