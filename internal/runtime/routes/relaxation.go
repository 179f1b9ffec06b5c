package routes

import (
	"errors"
	"fmt"
	"slices"

	"ringlet/internal/platform/firewall"
	"ringlet/internal/platform/routetable"
	"ringlet/internal/platform/sysctl"
)

// relaxation describes an interface's IPv4 setting that can drop containers' traffic. The daemon replaces
// it with a firewall rule that drops only the other traffic. The kernel treats relaxedValue like a standard
// value, so that it can record the daemon's change across restarts, until an operator writes another value.
type relaxation struct {
	setting, strictValue, relaxedValue string
	// isStrict receives the interface's value.
	isStrict func(value string) bool
}

var forwardingRelaxation = relaxation{
	setting: "forwarding", strictValue: "0", relaxedValue: routetable.RestrictedForwarding,
	isStrict: func(value string) bool { return value == "0" },
}

// relaxedInterfaces holds the interfaces to which one relaxation applies.
type relaxedInterfaces struct {
	names    []string
	isLoaded bool
}

// update relaxes the setting of each of uplinks on which it is strict, and restores that of every other interface.
// installRules must make the firewall stand in for the setting on exactly the interfaces that it receives.
func (r *relaxedInterfaces) update(change relaxation, uplinks []string, installRules func([]string) error) (err error) {
	if !r.isLoaded {
		r.names, r.isLoaded = sysctl.ListInterfaces(change.setting, change.relaxedValue), true
	}
	relaxed := slices.DeleteFunc(slices.Clone(uplinks), func(name string) bool {
		value := sysctl.ReadIPv4Setting(name, change.setting)
		return value != change.relaxedValue && !change.isStrict(value)
	})
	for _, name := range r.names {
		if !slices.Contains(relaxed, name) && sysctl.ReadIPv4Setting(name, change.setting) == change.relaxedValue {
			err = errors.Join(err, sysctl.WriteIPv4Setting(name, change.setting, change.strictValue))
		}
	}
	r.names = relaxed
	rulesErr := installRules(relaxed)
	if rulesErr != nil && len(relaxed) > 0 {
		return fmt.Errorf(
			"the setting %s of %s drops containers' traffic; replace it with nftables rules: %w",
			change.setting,
			relaxed,
			rulesErr,
		)
	}
	for _, name := range relaxed {
		err = errors.Join(err, sysctl.WriteIPv4Setting(name, change.setting, change.relaxedValue))
	}
	return err
}

// useFirewall opens a connection for one use, because a connection is unusable after an error.
func useFirewall(use func(firewall.Firewall) error) error {
	rules, err := firewall.Open()
	if err != nil {
		return err
	}
	defer rules.Close()
	return use(rules)
}
