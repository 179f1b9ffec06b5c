// Package pools applies the chart's value pools on one node, without a restart of its daemon. It adds the declared
// pools to the address plan, and tells the CNI plugin which pools the pods of each namespace may use.
package pools

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"ringlet/internal/api"
)

const (
	// annotation selects the pool of a namespace.
	annotation = "ringlet/pool"
	// declarationsKey is the field of the ConfigMap that has the declarations.
	declarationsKey = "pools.json"
	// policyField is the setting of the CNI plugins that takes a Policy.
	policyField = "namespacePools"
)

// declaration is one entry of the chart's value pools.
type declaration struct {
	Name        string         `json:"name"`
	CIDRs       []netip.Prefix `json:"cidrs"`
	Site        string         `json:"site"`
	Masquerades bool           `json:"masquerade"`
	Namespaces  []string       `json:"namespaces"`
}

func parseDeclarations(text string) (declarations []declaration, _ error) {
	if strings.TrimSpace(text) == "" {
		return nil, nil
	}
	if err := json.Unmarshal([]byte(text), &declarations); err != nil {
		return nil, fmt.Errorf("the chart's value pools is invalid, so the previous one applies: %w", err)
	}
	return declarations, nil
}

// Policy has an entry for each namespace that may use a pool, or has the annotation.
type Policy map[string]namespacePolicy

type namespacePolicy struct {
	// Pool is the namespace's annotation, which the plugin refuses unless it is in Permitted.
	Pool      string   `json:"pool,omitempty"`
	Permitted []string `json:"permitted,omitempty"`
	// IsUnread makes the plugin refuse the namespace's pods, which could otherwise start outside their pool.
	IsUnread bool `json:"unread,omitempty"`
}

// buildPolicy takes the value of the annotation, which may be empty, for each namespace that exists.
func buildPolicy(declarations []declaration, poolByNamespace map[string]string) Policy {
	policy := Policy{}
	for name, pool := range poolByNamespace {
		if pool != "" {
			policy[name] = namespacePolicy{Pool: pool}
		}
	}
	for _, declared := range declarations {
		for _, name := range declared.Namespaces {
			pool, exists := poolByNamespace[name]
			policy[name] = namespacePolicy{pool, append(policy[name].Permitted, declared.Name), !exists}
		}
	}
	return policy
}

// ExtendConfig returns the network configuration contents with p in each of Ringlet's plugins.
func (p Policy) ExtendConfig(contents string, pluginNames []string) (string, error) {
	if len(p) == 0 || contents == "" {
		return contents, nil
	}
	var config map[string]any
	decoder := json.NewDecoder(strings.NewReader(contents))
	decoder.UseNumber()
	if err := decoder.Decode(&config); err != nil {
		return "", fmt.Errorf("add the pools to the network configuration: %w", err)
	}
	listed, _ := config["plugins"].([]any)
	for _, value := range append(listed, config) {
		plugin, _ := value.(map[string]any)
		ipam, _ := plugin["ipam"].(map[string]any)
		for _, settings := range []map[string]any{plugin, ipam} {
			if name, _ := settings["type"].(string); slices.Contains(pluginNames, name) {
				settings[policyField] = p
			}
		}
	}
	extended, err := json.Marshal(config)
	return string(extended), err
}

// listMissing returns the requests that give pools every active range and setting of declarations.
func listMissing(declarations []declaration, pools []api.Pool) (requests []api.PoolAddition) {
	for _, declared := range declarations {
		var existing api.Pool
		if index := slices.IndexFunc(pools, func(pool api.Pool) bool { return pool.Name == declared.Name }); index >= 0 {
			existing = pools[index]
		}
		for _, cidr := range declared.CIDRs {
			isActive := slices.ContainsFunc(existing.Ranges, func(listed api.PoolRange) bool {
				return listed.CIDR == cidr && listed.State == api.PoolRangeActive
			})
			if !isActive || existing.Site != declared.Site || existing.Masquerades != declared.Masquerades {
				requests = append(requests,
					api.PoolAddition{Name: declared.Name, CIDR: cidr, Site: declared.Site, Masquerades: &declared.Masquerades})
			}
		}
	}
	return requests
}
