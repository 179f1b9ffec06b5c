package plugin

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/valyala/fastjson"

	"ringlet/internal/runtime/cni/spool"
)

// checkAttachment answers CHECK. A runtime may stop the container if it fails, so a
// daemon that cannot answer is no evidence against the attachment.
func (c *invocation) checkAttachment() error {
	id, err := c.getAllocationID()
	if err != nil {
		return err
	}
	previousResult, err := getField(c.config, fastjson.TypeObject, "prevResult")
	if err != nil {
		return err
	}
	namespace, _ := c.identifyNamespace() // An unknown namespace matches every DEL.
	if slices.ContainsFunc(spool.Locate(c.runtimeDirectory).ListEntries(id), func(entry spool.Entry) bool { return isNamedBy(namespace, entry) }) {
		return newError(codeCheckFailed, "%q has been deleted", id)
	}
	if err := c.driver.checkInterface(id, previousResult); err != nil {
		return err
	}
	allocation, err := c.callDaemon("GET", formatAllocationPath(id), "")
	if getErrorCode(err) == codeCheckFailed {
		return err
	} else if err != nil {
		return nil
	}
	assignments, err := decodeAssignments(allocation)
	if err != nil || previousResult == nil {
		return err
	}
	// A container may have only one of the families.
	isListed := false
	for _, assigned := range assignments {
		var listed []netip.Addr
		for _, entry := range previousResult.GetArray("ips") {
			if prefix, err := netip.ParsePrefix(string(entry.GetStringBytes("address"))); err == nil && prefix.Overlaps(assigned.Prefix) {
				listed = append(listed, prefix.Addr())
			}
		}
		if len(listed) > 0 && !slices.Contains(listed, assigned.Addr()) {
			return newUnlistedError(id, assigned)
		}
		isListed = isListed || len(listed) > 0
	}
	if !isListed {
		return newUnlistedError(id, assignments[0])
	}
	return nil
}

func newUnlistedError(id string, assigned assignment) error {
	return newError(codeCheckFailed, "%q holds %s, which prevResult.ips does not list", id, assigned.Addr())
}

// checkStatus answers STATUS. Unreachable peers alone never fail it.
func (c *invocation) checkStatus() error {
	status, err := c.callDaemon("GET", "/v1/status", "")
	if err != nil {
		return newError(codeNotAvailable, "%v", err)
	}
	if state := string(status.GetStringBytes("state")); state != "serving" {
		return newError(codeNotAvailable, "the ringlet daemon's state is %q: %s", state, status.GetStringBytes("explanation"))
	}
	if message := status.GetStringBytes("storage_error"); len(message) > 0 {
		return newError(codeNotAvailable, "%s", message)
	}
	pool, err := getString(c.config, c.locateSetting(poolField)...)
	if err != nil {
		return err
	}
	// The counts include every pool, which is right only if each container can select its own.
	selectsPools := c.findSetting(agentField).GetBool() || c.findSetting(namespacePoolsField) != nil
	if !selectsPools && (pool != "" || len(status.GetArray("pools")) > 0) {
		return c.checkPoolStatus(cmp.Or(pool, defaultPool))
	}
	if status.GetInt("free_count") == 0 && (status.GetInt("neighbor_count") == 0 || c.isBlockFull()) {
		return newError(codeNotAvailable, "neither this host nor a reachable one has a free address; run `ringlet status`")
	}
	return nil
}

// checkPoolStatus succeeds unless the daemon knows that an ADD for pool would fail.
func (c *invocation) checkPoolStatus(pool string) error {
	body := c.arena.NewObject()
	body.Set("pool", c.encodeString(pool))
	search, _ := c.callDaemon("POST", spool.SpaceSearchPath, body.String())
	if refusal := search.GetStringBytes("refusal"); len(refusal) > 0 {
		return newError(codeNotAvailable, "%s", refusal)
	} else if search.GetBool("full") {
		return newError(codeNotAvailable, "neither this host nor a reachable one has a free address of the pool %q; run `ringlet pool list`", pool)
	}
	return nil
}

// isBlockFull reports whether every site is known to have no free address in reach.
// Where the counts are missing, as during a split, a recent refusal or a new search shows that.
func (c *invocation) isBlockFull() bool {
	overview, err := c.callDaemon("GET", "/v1/overview", "")
	sites := overview.GetArray("sites")
	if err != nil || slices.ContainsFunc(sites, func(site *fastjson.Value) bool {
		return !site.Exists("free_estimate") || site.GetInt("free_estimate") > 0
	}) {
		return false
	}
	if overview.GetBool("recent_shortage") || !slices.ContainsFunc(sites, func(site *fastjson.Value) bool { return site.GetBool("free_unknown") }) {
		return true
	}
	search, err := c.callDaemon("POST", spool.SpaceSearchPath, "{}")
	return err == nil && search.GetBool("full")
}
