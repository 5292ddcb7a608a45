package refract

// #include <refract.h>
import "C"

import "strconv"

// A Code is the kind of an Error. Test for one with errors.Is.
type Code int32

// refract.h says what each means. A later library may have more.
const (
	ErrOther       Code = C.REFRACT_ERROR_OTHER
	ErrArgument    Code = C.REFRACT_ERROR_ARGUMENT
	ErrNoBundle    Code = C.REFRACT_ERROR_NO_BUNDLE
	ErrUnconfirmed Code = C.REFRACT_ERROR_UNCONFIRMED
	ErrNotServed   Code = C.REFRACT_ERROR_NOT_SERVED
	ErrNoRelay     Code = C.REFRACT_ERROR_NO_RELAY
	ErrRefused     Code = C.REFRACT_ERROR_REFUSED
	ErrUnreachable Code = C.REFRACT_ERROR_UNREACHABLE
	ErrForbidden   Code = C.REFRACT_ERROR_FORBIDDEN
	ErrOverLimit   Code = C.REFRACT_ERROR_OVER_LIMIT
)

func (c Code) Error() string { return "refract: error " + strconv.Itoa(int(c)) }

// An Error is a failure of the client, or of a dial.
type Error struct {
	Code    Code
	Message string
}

func (e *Error) Error() string { return "refract: " + e.Message }
func (e *Error) Unwrap() error { return e.Code }

func errorFrom(failure *C.refract_error) error {
	return &Error{Code(failure.code), C.GoString(&failure.message[0])}
}
