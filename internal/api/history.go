package api

import (
	"net/netip"
	"time"
)

// HistoryPath searches the recorded history of all hosts.
const HistoryPath = "/v1/history"

// HistoryRequest is the body of HistoryPath. It has either Address or Name.
type HistoryRequest struct {
	Address netip.Addr `json:"address,omitzero"`
	// Name is an allocation's ID, its name or its pod's UID.
	Name string `json:"name,omitempty"`
	// At limits the reply to one time.
	At time.Time `json:"at,omitzero"`
}

// Validate returns an InvalidRequest error unless r selects something up to now.
func (r HistoryRequest) Validate(now time.Time) error {
	switch {
	case r.Address.IsValid() == (r.Name != ""):
		return NewError(InvalidRequest, `the request needs either "address" or "name"`)
	case r.At.After(now):
		return NewError(InvalidRequest, "the time %s is in the future; this host's clock says %s",
			r.At.Format(time.RFC3339), now.In(r.At.Location()).Format(time.RFC3339))
	case !r.At.IsZero() && r.At.Unix() <= 0:
		return NewError(InvalidRequest, "the time %s is before 1970", r.At.Format(time.RFC3339))
	case r.Name != "":
		return ValidateText("the name", r.Name, MaxIDBytes)
	default:
		return nil
	}
}

// History is the reply of HistoryPath. Its lists are sorted by time.
type History struct {
	Allocations []PastAllocation `json:"allocations"`
	// Diagnoses lists the refused and late starts that a search by name has found.
	Diagnoses []StartDiagnosis `json:"diagnoses"`
	// IsComplete means that the history of an address covers HistoryRequest.At, or else all the
	// time from RecordedSince on, and that no earlier record is missing.
	// A search by name cannot know that, so it is then false.
	IsComplete    bool      `json:"complete"`
	RecordedSince time.Time `json:"recorded_since,omitzero"`
	// Gaps lists the times at which an unlisted container may have had the address.
	Gaps []Interval `json:"gaps"`
	// IsPartial means that a host had too many matches.
	IsPartial bool `json:"partial"`
	// Unreached lists the hosts that did not answer, or could not read all their records.
	Unreached []Host `json:"unreached_hosts"`
}

// Interval is the time between Start and End.
type Interval struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// The values of PastAllocation.State.
const (
	AllocationHeld     = "held"
	AllocationReleased = "released"
	// AllocationUnknown means that the recorded history ends before the allocation did.
	AllocationUnknown = "unknown"
)

// PastAllocation is the time for which one container had one address, by the clock of its host.
type PastAllocation struct {
	Address     netip.Addr `json:"address"`
	IPv6Address netip.Addr `json:"ipv6_address,omitzero"`
	ID          string     `json:"id"`
	Name        string     `json:"name,omitempty"`
	PodUID      string     `json:"pod_uid,omitempty"`
	Host        Host       `json:"host"`
	Start       time.Time  `json:"start"`
	// MayBeOlder means that the allocation already existed when recording began at Start.
	MayBeOlder bool   `json:"may_be_older,omitempty"`
	State      string `json:"state"`
	// End is the release, or the last time at which the allocation is known to have existed.
	End time.Time `json:"end,omitzero"`
}

// StartDiagnosis describes a start that was refused, or took over LateStartDuration.
type StartDiagnosis struct {
	Time   time.Time `json:"time"`
	ID     string    `json:"id"`
	Name   string    `json:"name,omitempty"`
	PodUID string    `json:"pod_uid,omitempty"`
	Host   Host      `json:"host"`
	// Code is empty if the start was only late.
	Code  Code   `json:"code,omitempty"`
	Cause string `json:"cause"`
	// Disk, Gate and Peers are parts of Total. The rest was spent waiting for a processor.
	Total float64 `json:"total_seconds"`
	Disk  float64 `json:"disk_seconds"`
	Gate  float64 `json:"gate_seconds"`
	Peers float64 `json:"peers_seconds"`
}

// LateStartDuration is the time within which a host with free addresses answers a start.
const LateStartDuration = 10 * time.Millisecond
