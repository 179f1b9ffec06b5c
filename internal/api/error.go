package api

import (
	"errors"
	"fmt"

	"ringlet/internal/advice"
)

// Code classifies an Error.
type Code string

// The error codes.
const (
	InvalidRequest Code = "invalid_request"
	NotFound       Code = "not_found"
	AddressInUse   Code = "address_in_use"
	NoSpace        Code = "no_space"
	NotReady       Code = "not_ready"
	StorageFailed  Code = "storage_failed"
	// OperationFailed means that an operator's command was refused or did not complete.
	OperationFailed Code = "operation_failed"
)

// Error is the body of every failed request.
type Error struct {
	Code Code `json:"code"`
	// Cause, if not empty, says why an operator's command was refused.
	Cause advice.Cause `json:"cause,omitempty"`
	// Message names the cause and the next step.
	Message string `json:"message"`
}

// NewError returns an Error with a formatted message.
func NewError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewRefusal returns an Error with a cause and a formatted message.
func NewRefusal(code Code, cause advice.Cause, format string, arguments ...any) *Error {
	return &Error{Code: code, Cause: cause, Message: fmt.Sprintf(format, arguments...)}
}

// ConvertError returns the message of err with the code and the cause of the Error that it
// wraps, or with OperationFailed if it wraps none.
func ConvertError(err error) *Error {
	converted := Error{Code: OperationFailed}
	if wrapped, found := errors.AsType[*Error](err); found {
		converted = *wrapped
	}
	converted.Message = err.Error()
	return &converted
}

func (e *Error) Error() string { return e.Message }
