// Package pools applies the chart's value pools on one node, without a restart of its daemon. It adds the declared
// pools to the address plan, and tells the CNI plugin which pools a pod may use. Both follow new requests to the API
// server, never a copy. See docs/internals/pools.md.
package pools

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"

	"ringlet/internal/api"
)

const (
	// annotation selects the pool of a namespace.
	annotation = "ringlet/pool"
	// declarationsKey is the field of the ConfigMap that has the declarations.
	declarationsKey = "pools.json"
	// maxAnnotationBytes exceeds the length of any pool's name.
	maxAnnotationBytes = 100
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
		return nil, fmt.Errorf("the chart's value pools is invalid: %w", err)
	}
	return declarations, nil
}

// getAnnotation truncates the value, which a tenant may control.
func getAnnotation(namespace *corev1.Namespace) string {
	value := strings.TrimSpace(namespace.Annotations[annotation])
	return strings.Clone(value[:min(len(value), maxAnnotationBytes)])
}

func listPermitted(declarations []declaration, namespace string) (names []string) {
	for _, declared := range declarations {
		if slices.Contains(declared.Namespaces, namespace) {
			names = append(names, declared.Name)
		}
	}
	return names
}

// listMissing returns the requests that give pools every active range and setting of declarations.
func listMissing(declarations []declaration, pools []api.PoolStatus) (requests []api.PoolAddition) {
	for _, declared := range declarations {
		var existing api.Pool
		if index := slices.IndexFunc(pools, func(pool api.PoolStatus) bool { return pool.Name == declared.Name }); index >= 0 {
			existing = pools[index].Pool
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
