// The twin of ../steered.c, on the Go package.
package main

// #include <malloc.h>
import "C"

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"refraction-relay.example/refract"
)

var bundle, _ = os.ReadFile(os.Args[2])
var config = refract.Config{
	StateDir:  os.Args[1],
	Bundle:    string(bundle),
	Publisher: os.Args[3],
	OnStatus: func(status refract.Status) {
		fmt.Fprintln(os.Stderr, "state", status.State, "spent", status.SpentToday)
	},
	Protect: func(fd int) bool {
		return syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_MARK, 7) == nil
	},
}

var client *refract.Client
var stream net.Conn

func save(count, name string) string {
	file, _ := os.Create(name)
	defer file.Close()
	wanted, _ := strconv.ParseInt(count, 10, 64)
	switch _, err := io.CopyN(file, stream, wanted); err {
	case nil:
		return "enough"
	case io.EOF:
		return "end"
	}
	return "error"
}

// No relay can answer within its millisecond.
func abandon(address string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Millisecond)
	defer cancel()
	_, err := client.DialContext(ctx, "tcp", address)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil
	}
	return fmt.Errorf("the deadline was not kept: %v", err)
}

// Go takes stacks from the system in spans of 32 KB, whenever a core's cache runs dry. So each
// goroutine counts for the least that its stack can be.
func heap() string {
	const leastStack = 2048
	runtime.GC()
	var ofGo runtime.MemStats
	runtime.ReadMemStats(&ofGo)
	ofC := C.mallinfo2()
	return fmt.Sprint(ofGo.HeapAlloc + uint64(leastStack*runtime.NumGoroutine()) + uint64(ofC.uordblks+ofC.hblkhd))
}

func obey(words []string) (answer string, err error) {
	switch words[0] {
	case "start":
		client, err = refract.Start(config)
	case "stop":
		err = client.Close()
	case "changed":
		client.NetworkChanged()
	case "dial":
		stream, err = client.Dial("tcp", net.JoinHostPort(words[1], words[2]))
	case "abandon":
		err = abandon(net.JoinHostPort(words[1], words[2]))
	case "send":
		if _, err := io.WriteString(stream, words[1]); err != nil {
			return "error", nil
		}
	case "read":
		return save(words[1], words[2]), nil
	case "close":
		err = stream.Close()
	case "heap":
		return heap(), nil
	default:
		os.Exit(2)
	}
	return "ok", err
}

func main() {
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		answer, err := obey(strings.Fields(lines.Text()))
		if code := refract.Code(0); errors.As(err, &code) {
			answer = fmt.Sprint("failed ", int(code))
		} else if err != nil {
			answer = err.Error()
		}
		fmt.Println(answer)
	}
}
