package plugin

import (
	"errors"
	"fmt"
	"strings"

	"github.com/valyala/fastjson"
)

// Error codes. Those below 100 are defined by the CNI specification.
const (
	codeIncompatibleVersion = 1
	codeUnsupportedField    = 2
	codeInvalidEnvironment  = 4
	codeIOFailure           = 5
	codeDecodingFailure     = 6
	codeInvalidConfig       = 7
	codeTryAgainLater       = 11
	codeNotAvailable        = 50
	codeAddressInUse        = 100
	codeCheckFailed         = 101
)

// codedError is an error with a CNI error code. Any other error is reported as codeIOFailure.
type codedError struct {
	code    int
	message string
	// cause is that of the daemon's error, if any.
	cause string
}

func newError(code int, format string, arguments ...any) error {
	return &codedError{code: code, message: fmt.Sprintf(format, arguments...)}
}

func (e *codedError) Error() string { return e.message }

func getErrorCode(err error) int {
	if coded, found := errors.AsType[*codedError](err); found {
		return coded.code
	}
	return codeIOFailure
}

// isVerificationPending reports whether a rebooted daemon has refused a request because it waits for its peers.
func isVerificationPending(err error) bool {
	coded, found := errors.AsType[*codedError](err)
	return found && coded.cause == "verification_pending"
}

func (c *invocation) encodeError(err error) *fastjson.Value {
	// containerd and Nomad treat a failed DEL as a success if its message
	// contains one of these phrases, and then never retry it.
	message := strings.NewReplacer("no such file or directory", "the path does not exist", "not found", "missing").Replace(err.Error())
	result := c.arena.NewObject()
	result.Set("code", c.arena.NewNumberInt(getErrorCode(err)))
	result.Set("msg", c.encodeString(message))
	return result
}
