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

// buildMissingRecords returns a record without mappings for each owner of rules whose record is absent or empty, as after the runtime
// directory was deleted or full. Each uptime sorts the record among saved as its rules are sorted in the kernel.
func buildMissingRecords(runtimeDirectory string, rules []rule, saved []record) (missing []record) {
	uptimeByGroup := map[string]int64{}
	for _, present := range saved {
		if present.lines != "" {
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
				missing = append(missing, record{owner: Owner{runtimeDirectory, listed.group}, uptime: uptime + step})
			}
			uptime = uptimeByGroup[listed.group]
		}
	}
	return missing
}

// recoverRecords completes and writes missing. A SetMappings may have replaced the rules since they were listed, so it
// reads them again, and empties each record that differs from them. It never changes a file that SetMappings has written.
func (p *repairPass) recoverRecords(missing []record) (err error) {
	files := map[record]*os.File{}
	for _, recovered := range missing {
		mappings, listErr := p.listMappings(p.rulesByOwner[recovered.owner.HostInterface], "")
		if err = errors.Join(err, listErr); len(mappings) == 0 || p.isForeign(recovered.owner, mappings) {
			continue
		}
		recovered.lines = newRecord(recovered.owner, mappings).lines
		if file := recovered.writeUnlessPresent(); file != nil {
			files[recovered] = file
		}
	}
	if len(files) == 0 {
		return err
	}
	listed, listErr := p.listOwnRules()
	rulesByOwner := groupRules(listed)
	for recovered, file := range files {
		mappings, _ := p.listMappings(rulesByOwner[recovered.owner.HostInterface], "") // After an error, the next pass tries again.
		if recovered.lines != newRecord(recovered.owner, mappings).lines {
			err = errors.Join(err, file.Truncate(0))
		}
		_ = file.Close() // The file needs no durability.
	}
	return errors.Join(err, listErr)
}
