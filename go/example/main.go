// This program loads a page through the package refract, and prints it.
//
//	go run ./example STATE_FOLDER BUNDLE_FILE FINGERPRINT URL
package main

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"os"

	"refraction-relay.example/refract"
)

func fetch(state, bundleFile, publisher, url string) error {
	bundle, err := os.ReadFile(bundleFile)
	if err != nil {
		return err
	}
	client, err := refract.Start(refract.Config{
		StateDir:  state,
		Bundle:    string(bundle),
		Publisher: publisher,
		OnStatus: func(status refract.Status) {
			log.Printf("%s; %.1f MB today", status.Description, float64(status.SpentToday)/1e6)
		},
	})
	if err != nil {
		return err
	}
	defer client.Close()

	web := http.Client{Transport: &http.Transport{DialContext: client.DialContext}}
	response, err := web.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the site says %s", response.Status)
	}
	_, err = io.Copy(os.Stdout, response.Body)
	return err
}

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: example STATE_FOLDER BUNDLE_FILE FINGERPRINT URL")
	}
	if err := fetch(os.Args[1], os.Args[2], os.Args[3], os.Args[4]); err != nil {
		log.Fatal(err)
	}
}
