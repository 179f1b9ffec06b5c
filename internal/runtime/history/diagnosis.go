package history

import (
	"cmp"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ringlet/internal/api"
	"ringlet/internal/protocol/request"
	"ringlet/internal/protocol/timeline"
)

// The limits on the diagnoses of one host, per second and in a burst. The history has room for a
// whole deploy, and the log for a sample.
const (
	loggedRate, loggedBurst     = 2, 32
	recordedRate, recordedBurst = 10, 1024
	// maxCauseBytes limits an error that lists many hosts.
	maxCauseBytes = 512
)

// Diagnoser logs and records each start that was refused or late. It is safe for concurrent use.
type Diagnoser struct {
	logger *slog.Logger
	// recorder is nil if the history is off.
	recorder *Recorder
	// Refusals have their own limits, so that late starts do not displace them.
	late, refused diagnosisLimits
}

type diagnosisLimits struct {
	logged, recorded *rate.Limiter
	omittedCount     atomic.Int64
}

// NewDiagnoser accepts a nil recorder.
func NewDiagnoser(logger *slog.Logger, recorder *Recorder) *Diagnoser {
	d := &Diagnoser{logger: logger, recorder: recorder}
	for _, limits := range []*diagnosisLimits{&d.late, &d.refused} {
		limits.logged, limits.recorded = rate.NewLimiter(loggedRate, loggedBurst), rate.NewLimiter(recordedRate, recordedBurst)
	}
	return d
}

// RecordStart ignores a start that has succeeded in time. err is an error of the API.
func (d *Diagnoser) RecordStart(start *request.Allocation, delays request.Delays, err error) {
	if err == nil && delays.Total <= api.LateStartDuration {
		return
	}
	diagnosis := timeline.Diagnosis{
		Cause: describeDelay(delays), Total: delays.Total, Disk: delays.Disk, Gate: delays.Gate, Peers: delays.Peers,
	}
	limits, message := &d.late, "a start was late"
	if err != nil {
		limits, message = &d.refused, "refused a start"
		refusal := api.ConvertError(err)
		diagnosis.Code = string(refusal.Code)
		diagnosis.Cause = strings.ToValidUTF8(refusal.Message[:min(len(refusal.Message), maxCauseBytes)], "")
	}
	if d.recorder != nil && limits.recorded.Allow() {
		d.recorder.RecordDiagnosis(timeline.Container{ID: start.ID, Name: start.Name, PodUID: start.PodUID}, diagnosis)
	}
	if !limits.logged.Allow() {
		limits.omittedCount.Add(1)
		return
	}
	round := func(duration time.Duration) time.Duration { return duration.Round(100 * time.Microsecond) }
	d.logger.Warn(message, "name", start.Name, "id", start.ID, "code", cmp.Or(diagnosis.Code, "ok"), "cause", diagnosis.Cause,
		"total", round(delays.Total), "disk", round(delays.Disk), "gate", round(delays.Gate), "peers", round(delays.Peers),
		"omitted_before", limits.omittedCount.Swap(0))
}

// describeDelay names the largest part of delays.Total.
func describeDelay(delays request.Delays) string {
	switch max(delays.Disk, delays.Gate, delays.Peers, delays.Total-delays.Disk-delays.Gate-delays.Peers) {
	case delays.Disk:
		return "the disk was slow to sync the log"
	case delays.Gate:
		return "it waited for a scan of the host's network namespaces"
	case delays.Peers:
		return "it waited for a peer to grant an address, or to admit or verify the host"
	default:
		return "it waited for a processor, or the daemon was paused"
	}
}
