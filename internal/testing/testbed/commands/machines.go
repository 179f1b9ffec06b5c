package commands

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"ringlet/internal/testing/testbed/replay"
	"ringlet/internal/testing/testbed/topology"
)

const (
	maxMachineCount = 10_000
	// maxStartDelay rejects a start time that was given in milliseconds.
	maxStartDelay = 24 * time.Hour
)

// machineOptions are the flags of a multi-machine run.
type machineOptions struct {
	addresses        []string
	sites            []string
	dedicatedSites   []string
	startUnixSeconds int64
}

func (o *machineOptions) addFlags(flags *pflag.FlagSet, config *replay.Config) {
	flags.StringSliceVar(&o.addresses, "machines", nil, "multi-machine: the machines' addresses or names, or one pattern in which %d is the index")
	flags.StringSliceVar(&o.sites, "machine-sites", nil, "multi-machine: the machines' sites in order, each SITE or SITE:COUNT")
	flags.StringSliceVar(&o.dedicatedSites, "dedicated-sites", nil, "multi-machine: like --machine-sites, for further machines that each run one bursting host")
	flags.IntVar(&config.Cluster.MachineIndex, "machine-index", -1, "multi-machine: the index of this machine, from 0")
	flags.Uint16Var(&config.Cluster.BasePort, "base-port", 7000, "multi-machine: the first port; each host uses two")
	flags.StringVar(&config.Cluster.KeyFile, "key-file", "", "multi-machine: the cluster key `FILE`, the same on every machine")
	flags.Int64Var(&o.startUnixSeconds, "start-time", 0, "multi-machine: when init runs, in Unix `SECONDS`, the same on every machine")
	flags.DurationVar(&config.InitAllowance, "init-allowance", 30*time.Second, "multi-machine: the time from --start-time to the start of the trace")
	flags.BoolVar(&config.ShouldResume, "resume", false, "multi-machine: continue after this machine lost power")
}

func (o *machineOptions) applyToConfig(ctx context.Context, config *replay.Config) error {
	cluster := &config.Cluster
	if len(o.addresses) == 0 {
		if cluster.MachineIndex != -1 || len(o.sites) > 0 || o.startUnixSeconds != 0 || config.ShouldResume {
			return errors.New("--machine-index, --machine-sites, --start-time and --resume need --machines")
		}
		cluster.MachineIndex = 0
		return nil
	}
	if cluster.KeyFile == "" || cluster.WorkDirectory == "" || config.HistoryPath == "" {
		return errors.New("--machines needs --key-file, --work-dir and --history")
	}
	config.StartTime = time.Unix(o.startUnixSeconds, 0)
	if delay := time.Until(config.StartTime); !config.ShouldResume && (delay < -config.InitAllowance || delay > maxStartDelay) {
		return fmt.Errorf("--start-time %d is %v from now: expected Unix seconds in the near future", o.startUnixSeconds, delay.Round(time.Second))
	}
	var err error
	if cluster.Machines, err = o.resolveMachines(ctx); err != nil {
		return err
	}
	if cluster.MachineIndex < 0 || cluster.MachineIndex >= len(cluster.Machines) {
		return fmt.Errorf("--machine-index is %d, expected 0 to %d", cluster.MachineIndex, len(cluster.Machines)-1)
	}
	return nil
}

func (o *machineOptions) resolveMachines(ctx context.Context) ([]topology.Machine, error) {
	sharedSites, sharedErr := expandSites(o.sites)
	dedicatedSites, dedicatedErr := expandSites(o.dedicatedSites)
	if err := errors.Join(sharedErr, dedicatedErr); err != nil {
		return nil, err
	}
	sites := slices.Concat(sharedSites, dedicatedSites)
	isPattern := len(o.addresses) == 1 && strings.Contains(o.addresses[0], "%")
	if len(sharedSites) == 0 || (!isPattern && len(sites) != len(o.addresses)) {
		return nil, fmt.Errorf("--machine-sites and --dedicated-sites cover %d machines, and --machines lists %d", len(sites), len(o.addresses))
	}
	machines := make([]topology.Machine, len(sites))
	isUsed := map[netip.Addr]bool{}
	for index, site := range sites {
		var name string
		if isPattern {
			name = fmt.Sprintf(o.addresses[0], index)
		} else {
			name = o.addresses[index]
		}
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", strings.TrimSpace(name))
		if err != nil {
			return nil, fmt.Errorf("resolve machine %d: %w", index, err)
		}
		address := addresses[0].Unmap()
		if isUsed[address] {
			return nil, fmt.Errorf("machine %d has the address %s of an earlier machine", index, address)
		}
		machines[index], isUsed[address] = topology.Machine{Address: address, Site: site, IsDedicated: index >= len(sharedSites)}, true
	}
	return machines, nil
}

// expandSites turns ["a:2", "b"] into ["a", "a", "b"].
func expandSites(entries []string) (sites []string, err error) {
	for _, entry := range entries {
		site, countText, hasCount := strings.Cut(entry, ":")
		count := 1
		if hasCount {
			count, err = strconv.Atoi(strings.TrimSpace(countText))
		}
		if err != nil || count < 1 || count > maxMachineCount-len(sites) {
			return nil, fmt.Errorf("list of machines has the entry %q: expected SITE or SITE:COUNT, with at most %d machines in all", entry, maxMachineCount)
		}
		sites = append(sites, slices.Repeat([]string{strings.TrimSpace(site)}, count)...)
	}
	return sites, nil
}
