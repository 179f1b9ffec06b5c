package plugin

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fastjson"
	"golang.org/x/sys/unix"

	"ringlet/internal/api/poolagent"
)

const (
	// poolField is the pool of the network.
	poolField = "pool"
	// namespacePoolsField maps a Kubernetes namespace to its poolagent.Policy.
	namespacePoolsField = "namespacePools"
	// agentField, if true, makes the Kubernetes agent the source for each namespace that namespacePoolsField lacks.
	agentField = "poolsFromAgent"
	// poolAnnotation is the annotation by which a pod or a namespace selects a pool.
	poolAnnotation = "ringlet/pool"
	defaultPool    = "default"
)

// getPool returns the pool of the container, which is empty for the default one. A pod's annotation precedes
// its namespace's, and that the network's pool. The operator writes the policy, and tenants the annotations.
// So an annotation can select only a pool that the policy permits.
func (c *invocation) getPool() (string, error) {
	networkPool, networkErr := getString(c.config, c.locateSetting(poolField)...)
	podPool, podErr := getString(c.config, "runtimeConfig", annotationsCapability, poolAnnotation)
	if err := cmp.Or(networkErr, podErr); err != nil {
		return "", err
	}
	namespace, podPool := findArgument(c.getenv("CNI_ARGS"), "K8S_POD_NAMESPACE"), strings.TrimSpace(podPool)
	policy, err := c.getPoolPolicy(namespace, podPool)
	if err != nil {
		return "", err
	}
	namespacePool, poolErr := getString(policy, "pool")
	permitted, permittedErr := getStrings(policy, "permitted")
	if err := cmp.Or(poolErr, permittedErr); err != nil {
		return "", newError(codeInvalidConfig, "%s.%s: %v", c.formatSetting(namespacePoolsField), namespace, err)
	}
	// The configuration of commit 6a547762 stays for a moment after an upgrade has replaced the plugin.
	if policy.GetBool("unread") {
		return "", newError(codeTryAgainLater,
			"the namespace %q may use a pool, and this node's agent has not read its annotation %s yet", namespace, poolAnnotation)
	}
	selected := cmp.Or(podPool, strings.TrimSpace(namespacePool), networkPool)
	isNetworkPool := cmp.Or(selected, defaultPool) == cmp.Or(networkPool, defaultPool)
	if slices.Contains(permitted, selected) || (isNetworkPool && (namespacePool == "" || namespacePool == selected)) {
		return selected, nil
	}
	return "", newError(codeInvalidConfig, "the namespace %q may not use the pool %.100q of the annotation %s; "+
		"list the namespace under that pool in the Helm chart's value pools, or else in %s",
		namespace, selected, poolAnnotation, c.formatSetting(namespacePoolsField))
}

// getPoolPolicy returns a poolagent.Policy, or nil for an empty one.
func (c *invocation) getPoolPolicy(namespace, podPool string) (*fastjson.Value, error) {
	policy, err := getField(c.config, fastjson.TypeObject, append(c.locateSetting(namespacePoolsField), namespace)...)
	if policy != nil || err != nil {
		return policy, err
	}
	switch setting := c.findSetting(agentField); {
	case setting == nil || setting.Type() == fastjson.TypeNull || setting.Type() == fastjson.TypeFalse:
		return nil, nil
	case setting.Type() != fastjson.TypeTrue:
		return nil, newError(codeInvalidConfig, "%s has type %s, expected true or false", c.formatSetting(agentField), setting.Type())
	case namespace == "" || (podPool == "" && c.arePoolsUnused()):
		return nil, nil
	}
	body := c.arena.NewObject()
	body.Set("network", c.encodeString(c.network))
	body.Set("namespace", c.encodeString(namespace))
	body.Set("name", c.encodeString(findArgument(c.getenv("CNI_ARGS"), "K8S_POD_NAME")))
	body.Set("uid", c.encodeString(findArgument(c.getenv("CNI_ARGS"), "K8S_POD_UID")))
	// A pod's annotation can exceed the socket's buffer, and no pool has so long a name.
	body.Set("pool", c.encodeString(podPool[:min(len(podPool), 100)]))
	policy, err = c.requestPoolPolicy(body.String())
	for isVerificationPending(err) && time.Now().Before(c.verificationDeadline) {
		time.Sleep(reconnectInterval)
		c.deadline = time.Now().Add(requestTimeout)
		policy, err = c.requestPoolPolicy(body.String())
	}
	// The agent's delay neither shortens the daemon's time, nor leaves an allocation in doubt.
	c.deadline, c.isReplyMissing = time.Now().Add(requestTimeout), false
	return policy, err
}

func (c *invocation) findSetting(name string) *fastjson.Value {
	value := c.config
	for _, key := range c.locateSetting(name) {
		value = findMember(value, key)
	}
	return value
}

// arePoolsUnused reports whether an agent holds poolagent.UnusedLockName.
func (c *invocation) arePoolsUnused() bool {
	descriptor, err := unix.Open(filepath.Join(c.runtimeDirectory, poolagent.UnusedLockName), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	region := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_GETLK, &region) == nil && region.Type != unix.F_UNLCK
}

// requestPoolPolicy waits for the daemon if the agent is absent, since an agent listens before it starts one. After a
// halted rollback, an agent of an earlier release may run the daemon. That suffices in a cluster without pools.
func (c *invocation) requestPoolPolicy(body string) (*fastjson.Value, error) {
	socketPath, request := filepath.Join(c.runtimeDirectory, poolagent.SocketName), c.formatRequest("POST", poolagent.PolicyPath, body)
	reply, err := c.exchangeMessages(socketPath, request, time.Now().Add(requestTimeout))
	if err != nil && !errors.Is(err, unix.EAGAIN) {
		status, statusErr := c.callDaemon("GET", "/v1/status", "")
		if statusErr != nil {
			return nil, statusErr
		}
		reply, err = c.exchangeMessages(socketPath, request, time.Now().Add(requestTimeout))
		isAbsent := errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ECONNREFUSED)
		if isAbsent && string(status.GetStringBytes("state")) == "serving" && len(status.GetArray("pools")) == 0 {
			return nil, nil
		}
	}
	if err != nil {
		return nil, newError(codeTryAgainLater, "the pod's pool is unknown, because the Kubernetes agent at %q does not answer: %v", socketPath, err)
	}
	return parseReply(reply)
}
