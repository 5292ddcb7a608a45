package refract

/*
#include <refract.h>
#include <stdlib.h>

// From callbacks.go, whose declarations have no const.
bool refractConfirm(uintptr_t, char*);
void refractStatus(uintptr_t, refract_status*);
void refractLog(uintptr_t, int, char*);
bool refractProtect(uintptr_t, int);

static bool confirm(void* to, const char* text) { return refractConfirm((uintptr_t)to, (char*)text); }
static void status(void* to, const refract_status* of) { refractStatus((uintptr_t)to, (refract_status*)of); }
static void note(void* to, int level, const char* line) { refractLog((uintptr_t)to, level, (char*)line); }
static bool protect(void* to, int socket) { return refractProtect((uintptr_t)to, socket); }

static void set_callbacks(refract_settings* settings, uintptr_t handle, bool protects) {
	settings->context = (void*)handle;
	settings->confirm_publisher = confirm;
	settings->on_status = status;
	settings->on_log = note;
	settings->protect = protects ? protect : NULL;
}
*/
import "C"

import (
	"runtime/cgo"
	"strings"
	"time"
	"unsafe"
)

// A Config says how to start a client. Only StateDir is required.
type Config struct {
	// Where the client keeps its bundle and what it has learned. It serves one client at a time.
	StateDir string
	// A bundle, an invitation's link, or a message that holds one. Empty for the last that was given.
	Bundle string
	// The fingerprint that the bundle's publisher must have. The first bundle pins its publisher,
	// and needs this or ConfirmPublisher.
	Publisher        string
	ConfirmPublisher func(fingerprint string) bool

	// These two are called in order, and never at once.
	OnStatus func(Status)
	OnLog    func(isWarning bool, line string)
	// Gets each socket that is to reach the network, before it is used. On false it is closed. The
	// client waits for the answer.
	Protect func(fd int) bool

	// The descriptor of a TUN device to serve. It stays the caller's.
	TUN *int
	// Where to serve SOCKS and HTTP, and the password for that.
	Listen, Password string
	// Sites that stay outside the tunnel, and where their proxy is served.
	DirectRules  []string
	DirectListen string
	// Local addresses. If there are any, flows leave only from these.
	Sources []string
	FlowLog string

	// As refract-client's options of these names, but in bytes where those take megabytes.
	DailyCap, IdleBudget uint64
	Thrift, MostBusy     float64
	Spacing              time.Duration
	Ports                uint64
}

// What C may point to, which Go's own memory is not.
type allocations []unsafe.Pointer

func (a *allocations) keep(memory unsafe.Pointer) unsafe.Pointer {
	*a = append(*a, memory)
	return memory
}

func (a *allocations) free() {
	for _, memory := range *a {
		C.free(memory)
	}
}

func (c *Config) settings(memory *allocations, callbacks cgo.Handle) (*C.refract_settings, error) {
	var err error
	text := func(name, value string) *C.char {
		if strings.ContainsRune(value, 0) {
			err = &Error{ErrArgument, name + " holds a zero byte"}
		}
		if value == "" {
			return nil
		}
		return (*C.char)(memory.keep(unsafe.Pointer(C.CString(value))))
	}
	settings := (*C.refract_settings)(memory.keep(C.calloc(1, C.sizeof_refract_settings)))
	*settings = C.refract_settings{
		size:          C.sizeof_refract_settings,
		state_folder:  text("StateDir", c.StateDir),
		bundle:        text("Bundle", c.Bundle),
		publisher:     text("Publisher", c.Publisher),
		listen:        text("Listen", c.Listen),
		password:      text("Password", c.Password),
		direct_rules:  text("DirectRules", strings.Join(c.DirectRules, "\n")),
		direct_listen: text("DirectListen", c.DirectListen),
		sources:       text("Sources", strings.Join(c.Sources, ",")),
		flow_log:      text("FlowLog", c.FlowLog),
		daily_cap:     C.uint64_t(c.DailyCap),
		idle_budget:   C.uint64_t(c.IdleBudget),
		thrift:        C.double(c.Thrift),
		most_busy:     C.double(c.MostBusy),
		ports:         C.uint64_t(c.Ports),
		// Rounded up, since zero stands for the default.
		spacing_ms: C.uint64_t((c.Spacing + time.Millisecond - 1) / time.Millisecond),
	}
	if c.TUN != nil {
		settings.tun = (*C.int)(memory.keep(C.malloc(C.sizeof_int)))
		*settings.tun = C.int(*c.TUN)
	}
	C.set_callbacks(settings, C.uintptr_t(callbacks), c.Protect != nil)
	return settings, err
}
