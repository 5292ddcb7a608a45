// Package refract runs the Refraction Relay client inside a Go program, and dials through it.
//
// It links librefract.so, or librefract.a with the build tag refract_static. docs/reference/library.md is the
// guide, and refract.h has each setting's limits.
package refract

// #include <refract.h>
import "C"

import (
	"runtime/cgo"
	"sync"
)

// A Client is a running client. Any goroutine may use it.
type Client struct {
	// Guards the pointer, which is nil once Close has begun.
	mutex  sync.RWMutex
	client *C.refract_client

	callbacks cgo.Handle
	proxy     string
	closing   sync.Once
	failure   error
}

// Version returns the library's version, such as "0.5.0".
func Version() string { return C.GoString(C.refract_version()) }

// Start returns once the client serves, which is before any relay has answered.
func Start(config Config) (*Client, error) {
	var memory allocations
	defer memory.free()
	callbacks := cgo.NewHandle(&config)
	var failure C.refract_error
	var client *C.refract_client
	settings, err := config.settings(&memory, callbacks)
	if err == nil {
		if client = C.refract_start(settings, &failure); client == nil {
			err = errorFrom(&failure)
		}
	}
	if err != nil {
		callbacks.Delete()
		return nil, err
	}
	proxy := C.GoString(C.refract_proxy_address(client))
	return &Client{client: client, callbacks: callbacks, proxy: proxy}, nil
}

// Close resets the streams that are open, and takes up to 3 s to tell the relay. No callback
// follows, and none may call it. It returns an error if the client had failed before.
func (c *Client) Close() error {
	c.closing.Do(func() {
		c.mutex.Lock()
		client := c.client
		c.client = nil
		c.mutex.Unlock()
		var failure C.refract_error
		if !C.refract_stop(client, &failure) {
			c.failure = errorFrom(&failure)
		}
		c.callbacks.Delete()
	})
	return c.failure
}

// ProxyAddress returns where the proxy listens, or "" if Config.Listen was empty.
func (c *Client) ProxyAddress() string { return c.proxy }

// NetworkChanged says that the machine is on another network. Open streams go on.
func (c *Client) NetworkChanged() {
	c.ifOpen(func() { C.refract_network_changed(c.client) })
}

// SetDailyCap sets the cap on a day's bytes. Zero lifts it.
func (c *Client) SetDailyCap(bytes uint64) {
	c.ifOpen(func() { C.refract_set_daily_cap(c.client, C.uint64_t(bytes)) })
}

func (c *Client) ifOpen(call func()) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.client != nil {
		call()
	}
	return c.client != nil
}
