// Package sendtime is the request header with which a local client states when it sent a request.
// A Unix stream socket records no arrival time. The CNI plugins link this package, so it omits package net.
package sendtime

import (
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// Header holds the client's CLOCK_MONOTONIC in nanoseconds.
const Header = "Ringlet-Send-Time"

// FormatNow returns the value of Header for a request that is sent now.
func FormatNow() string { return strconv.FormatInt(readMonotonicClock(), 10) }

// MeasureAge returns the time since value, or 0 if value is not a past time of this machine's clock.
func MeasureAge(value []byte) time.Duration {
	if len(value) == 0 {
		return 0
	}
	sendTime, err := strconv.ParseInt(string(value), 10, 64)
	if err != nil || sendTime <= 0 {
		return 0
	}
	return time.Duration(max(0, readMonotonicClock()-sendTime))
}

func readMonotonicClock() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // It fails only for an unknown clock.
	return now.Nano()
}
