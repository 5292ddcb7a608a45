package refract

// #include <refract.h>
// #include <stdlib.h>
import "C"

import (
	"context"
	"net"
	"os"
	"strconv"
	"strings"
	"unsafe"
)

// Dial is DialContext with no deadline but the client's own.
func (c *Client) Dial(network, address string) (net.Conn, error) {
	return c.DialContext(context.Background(), network, address)
}

// DialContext opens a stream to "host:port", and waits until the relay has connected. The relay
// looks a name up, and chooses its family. The network must be "tcp".
//
// The result is a *net.TCPConn on loopback, whose addresses say nothing. Its bytes arrive once and
// in order, and a cut is a reset, never a clean end. CloseWrite passes a FIN on, and Close after
// SetLinger(0) passes a reset on.
func (c *Client) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := c.dial(ctx, network, address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	return conn, nil
}

func (c *Client) dial(ctx context.Context, network, address string) (*net.TCPConn, error) {
	if network != "tcp" {
		return nil, net.UnknownNetworkError(network)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	conn, err := c.begin(address)
	if err != nil {
		return nil, err
	}
	if err := await(ctx, conn); err != nil {
		// A reset, so that the relay drops the stream at once.
		conn.SetLinger(0)
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (c *Client) begin(address string) (*net.TCPConn, error) {
	host, portText, err := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || portErr != nil || strings.ContainsRune(host, 0) {
		return nil, &Error{ErrArgument, "an address is a host and a port's number, as example.org:443"}
	}
	name := C.CString(host)
	defer C.free(unsafe.Pointer(name))
	var failure C.refract_error
	var socket C.int
	if !c.ifOpen(func() { socket = C.refract_begin_dial(c.client, name, C.uint16_t(port), &failure) }) {
		return nil, &Error{ErrNotServed, "the client is closed"}
	}
	if socket < 0 {
		return nil, errorFrom(&failure)
	}
	file := os.NewFile(uintptr(socket), "refract")
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return conn.(*net.TCPConn), nil
}

// Waits for the relay's answer in Go's poller, so that no thread is held.
func await(ctx context.Context, conn *net.TCPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	answered := make(chan error, 1)
	go func() {
		var failure C.refract_error
		var isOpen C.bool
		err := raw.Read(func(socket uintptr) bool {
			isOpen = C.refract_end_dial(C.int(socket), &failure)
			return bool(isOpen) || failure.code != C.REFRACT_ERROR_NOT_YET
		})
		if err == nil && !isOpen {
			err = errorFrom(&failure)
		}
		answered <- err
	}()
	select {
	case err := <-answered:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
