package refract

// #include <refract.h>
import "C"

import "runtime/cgo"

// A State is how the client fares. docs/use/client.md says what the user should do in each.
type State int32

// A later library may have more.
const (
	Connecting     State = C.REFRACT_CONNECTING
	Connected      State = C.REFRACT_CONNECTED
	PagesWait      State = C.REFRACT_PAGES_WAIT
	LittleRoom     State = C.REFRACT_LITTLE_ROOM
	NoRoom         State = C.REFRACT_NO_ROOM
	NoDecoy        State = C.REFRACT_NO_DECOY
	StationBusy    State = C.REFRACT_STATION_BUSY
	NoStation      State = C.REFRACT_NO_STATION
	SlowNetwork    State = C.REFRACT_SLOW_NETWORK
	Intercepted    State = C.REFRACT_INTERCEPTED
	HandshakesFail State = C.REFRACT_HANDSHAKES_FAIL
	NoNetwork      State = C.REFRACT_NO_NETWORK
	ClockWrong     State = C.REFRACT_CLOCK_WRONG
	Stopped        State = C.REFRACT_STOPPED
)

// A Status comes at the start, and after each change.
type Status struct {
	State State
	// The state in English, with what to do.
	Description string
	// With PagesWait, the relay's estimate of the wait.
	WaitSeconds uint32
	// Bytes on the wire since local midnight, and their cap or zero.
	SpentToday, DailyCap uint64
}

func configOf(handle C.uintptr_t) *Config { return cgo.Handle(handle).Value().(*Config) }

//export refractConfirm
func refractConfirm(handle C.uintptr_t, fingerprint *C.char) C.bool {
	confirm := configOf(handle).ConfirmPublisher
	return C.bool(confirm != nil && confirm(C.GoString(fingerprint)))
}

//export refractStatus
func refractStatus(handle C.uintptr_t, status *C.refract_status) {
	if onStatus := configOf(handle).OnStatus; onStatus != nil {
		onStatus(Status{
			State:       State(status.state),
			Description: C.GoString(status.description),
			WaitSeconds: uint32(status.wait_seconds),
			SpentToday:  uint64(status.spent_today),
			DailyCap:    uint64(status.daily_cap),
		})
	}
}

//export refractLog
func refractLog(handle C.uintptr_t, level C.int, line *C.char) {
	if onLog := configOf(handle).OnLog; onLog != nil {
		onLog(level >= C.REFRACT_LOG_WARNING, C.GoString(line))
	}
}

//export refractProtect
func refractProtect(handle C.uintptr_t, socket C.int) C.bool {
	return C.bool(configOf(handle).Protect(int(socket)))
}
