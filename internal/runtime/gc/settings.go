package gc

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

const minInterval = time.Second

// Settings are the daemon's settings of periodic collection. The zero value selects the defaults.
type Settings struct {
	// Runtime is "cri", "docker", "podman", "none" or "auto". Empty means "auto".
	Runtime          string
	SocketPath       string
	Networks         []string
	Interval, MinAge time.Duration
}

// BuildCollectorConfig validates s. The result lacks the directories and CheckAllocationsUsable.
func (s Settings) BuildCollectorConfig() (config CollectorConfig, err error) {
	runtime := strings.ToLower(s.Runtime)
	isAuto := runtime == "" || runtime == "auto"
	config = CollectorConfig{Interval: s.Interval, MinAge: s.MinAge, IsDryRun: runtime == "none"}
	switch {
	case isAuto && (s.SocketPath != "" || len(s.Networks) > 0):
		err = errors.New("--gc-socket and --gc-network require --gc-runtime cri, docker or podman")
	case (runtime == "" || config.IsDryRun) && s.Interval == 0:
		config.Interval, config.MinAge = DefaultInterval, DefaultMinAge
	case s.Interval < minInterval:
		err = fmt.Errorf("--gc-interval is %s, expected at least %s", s.Interval, minInterval)
	case s.MinAge < 0:
		err = fmt.Errorf("--gc-min-age %s is negative", s.MinAge)
	case !isAuto && !config.IsDryRun:
		config.Named, err = NewRuntimeSource(runtime, s.SocketPath, s.Networks)
		if err != nil {
			err = fmt.Errorf("--gc-runtime and --gc-network: %w", err)
		}
	}
	return config, err
}
