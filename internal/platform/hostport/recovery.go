package hostport

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// ipv4UptimeStep is the distance in nanoseconds between the uptimes of two recovered records.
// It leaves values for the owners in between that have only IPv6 rules.
const ipv4UptimeStep = 1000

// buildMissingRecords returns a record for each owner of rules whose record is absent or empty, as after the runtime
// directory was deleted or full. Each uptime sorts the record among saved as its rules are sorted in the kernel.
func buildMissingRecords(runtimeDirectory string, rules []rule, saved []record) (missing []record) {
	uptimeByGroup := map[string]int64{}
	for _, present := range saved {
		if len(present.mappings) > 0 {
			uptimeByGroup[present.owner.HostInterface] = present.uptime
		}
	}
	for _, family := range families {
		uptime, step := int64(0), int64(1)
		if family == unix.NFPROTO_IPV4 {
			step = ipv4UptimeStep
		}
		for _, listed := range slices.Backward(rules) {
			if listed.family != family || listed.chain != mappingChain {
				continue
			}
			if _, isKnown := uptimeByGroup[listed.group]; !isKnown {
				uptimeByGroup[listed.group] = uptime + step
				missing = append(missing, record{
					Owner{runtimeDirectory, listed.group}, uptime + step, listGroupMappings(rules, listed.group),
				})
			}
			uptime = uptimeByGroup[listed.group]
		}
	}
	return missing
}

// recoverRecords writes missing. A SetMappings may have replaced the rules since they were listed, so it lists
// them again, and empties each record that differs from them. It never changes a file that SetMappings has written.
func (t *transaction) recoverRecords(missing []record) error {
	files := make([]*os.File, len(missing))
	for index, recovered := range missing {
		files[index] = recovered.writeUnlessPresent()
	}
	listed, err := t.listOwnRules()
	for index, recovered := range missing {
		if files[index] == nil {
			continue
		}
		if !slices.Equal(recovered.mappings, listGroupMappings(listed, recovered.owner.HostInterface)) {
			err = errors.Join(err, files[index].Truncate(0))
		}
		_ = files[index].Close() // The file needs no durability.
	}
	return err
}

func listGroupMappings(rules []rule, group string) []Mapping {
	var selected []rule
	for _, listed := range rules {
		if listed.group == group {
			selected = append(selected, listed)
		}
	}
	return listMappings(selected)
}
