package plugin

import (
	"cmp"
	"slices"
	"strings"
)

const (
	// poolField is the pool of the network.
	poolField = "pool"
	// namespacePoolsField maps a Kubernetes namespace to the pools that its pods may use.
	namespacePoolsField = "namespacePools"
	// poolAnnotation is the annotation by which a pod or a namespace selects a pool.
	poolAnnotation = "ringlet/pool"
	defaultPool    = "default"
)

// getPool returns the pool of the container, which is empty for the default one. A pod's annotation precedes
// its namespace's, and that the network's pool. The operator writes the configuration, and tenants the annotations.
// So an annotation can select only a pool that namespacePoolsField permits.
func (c *invocation) getPool() (string, error) {
	networkPool, err := getString(c.config, c.locateSetting(poolField)...)
	if err != nil {
		return "", err
	}
	podPool, err := getString(c.config, "runtimeConfig", annotationsCapability, poolAnnotation)
	if err != nil {
		return "", err
	}
	namespace := findArgument(c.getenv("CNI_ARGS"), "K8S_POD_NAMESPACE")
	entry := append(c.locateSetting(namespacePoolsField), namespace)
	namespacePool, poolErr := getString(c.config, append(slices.Clip(entry), "pool")...)
	permitted, permittedErr := getStrings(c.config, append(slices.Clip(entry), "permitted")...)
	if err := cmp.Or(poolErr, permittedErr); err != nil {
		return "", err
	}
	if c.config.GetBool(append(entry, "unread")...) {
		return "", newError(codeTryAgainLater,
			"the namespace %q may use a pool, and this node's agent has not read its annotation %s yet", namespace, poolAnnotation)
	}
	selected := cmp.Or(strings.TrimSpace(podPool), strings.TrimSpace(namespacePool), networkPool)
	isNetworkPool := cmp.Or(selected, defaultPool) == cmp.Or(networkPool, defaultPool)
	if slices.Contains(permitted, selected) || (isNetworkPool && (namespacePool == "" || namespacePool == selected)) {
		return selected, nil
	}
	return "", newError(codeInvalidConfig, "the namespace %q may not use the pool %.100q of the annotation %s; "+
		"list the namespace under that pool in the Helm chart's value pools, or else in %s",
		namespace, selected, poolAnnotation, c.formatSetting(namespacePoolsField))
}
