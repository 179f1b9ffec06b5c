package pools

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/api/poolagent"
	"ringlet/internal/runtime/cni"
	"ringlet/internal/runtime/kubernetes/cniconfig"
	"ringlet/internal/runtime/kubernetes/nodefs"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

const (
	// synchronizationInterval separates the comparisons of servedPods with the allocations.
	synchronizationInterval = time.Minute
	// retentionDuration is how long a pod stays in servedPods without an allocation or a request.
	retentionDuration = time.Hour
	// startTimeout exceeds the time from a pod's request to its allocation.
	startTimeout = 20 * time.Second
)

// servedPods has the last policy of each of the node's pods, so that a sandbox restarts without the API server.
// A lost entry costs only that restart, so no start waits for the file.
type servedPods struct {
	path  string
	mutex sync.Mutex
	// podByKey has the keys of formatKey.
	podByKey map[string]servedPod
}

type servedPod struct {
	// UID distinguishes the pods that have one name in turn, as those of a StatefulSet.
	UID    string           `json:"uid"`
	Policy poolagent.Policy `json:"policy"`
	// useTime is that of the last request or allocation, or else of the daemon's start.
	useTime time.Time
	// isPending means that no allocation has followed Policy yet. The start may have failed, so the pod is still new.
	isPending bool
}

// isStarting reports whether the allocation of a pending pod may still follow.
func (p servedPod) isStarting() bool { return p.isPending && time.Since(p.useTime) < startTimeout }

// formatKey takes a pod's name as NAMESPACE/NAME.
func formatKey(network, name string) string { return network + "/" + name }

func loadServedPods(dataDirectory string) *servedPods {
	served := &servedPods{path: filepath.Join(dataDirectory, "kubernetes-pods.json"), podByKey: map[string]servedPod{}}
	for key, pod := range nodefs.LoadJSON[map[string]servedPod](served.path) {
		served.podByKey[key] = servedPod{UID: pod.UID, Policy: pod.Policy, useTime: time.Now()}
	}
	return served
}

func (s *servedPods) recordPolicy(pod poolagent.PolicyRequest, policy poolagent.Policy) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := formatKey(pod.Network, pod.Namespace+"/"+pod.Name)
	previous := s.podByKey[key]
	isUnchanged := previous.UID == pod.UID && previous.Policy.Pool == policy.Pool && slices.Equal(previous.Policy.Permitted, policy.Permitted)
	s.podByKey[key] = servedPod{pod.UID, policy, time.Now(), previous.isPending || !isUnchanged}
}

func (s *servedPods) findPolicy(pod poolagent.PolicyRequest) (_ poolagent.Policy, isServed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := formatKey(pod.Network, pod.Namespace+"/"+pod.Name)
	found := s.podByKey[key]
	if pod.UID == "" || found.UID != pod.UID || found.isPending {
		return poolagent.Policy{}, false
	}
	s.podByKey[key] = servedPod{UID: found.UID, Policy: found.Policy, useTime: time.Now()}
	return found.Policy, true
}

// adoptAllocations adds the running pods for which no agent was asked: those that started before the first pool, or
// under an earlier release. It also covers entries that a crash has lost. listTime precedes the list of allocations.
func (s *servedPods) adoptAllocations(allocations []api.Allocation, resultDirectory string, listTime time.Time) {
	for _, allocation := range allocations {
		attachment, isAttachment := cni.ParseAllocationID(allocation.ID)
		if !isAttachment {
			continue
		}
		key, uid := formatKey(attachment.Network, allocation.Name), readPodUID(resultDirectory, attachment)
		s.mutex.Lock()
		pod, exists := s.podByKey[key]
		// An entry with a newer request belongs to the successor of the allocation's pod.
		if uid != "" && uid != pod.UID && !pod.useTime.After(listTime) && !pod.isStarting() {
			pod, exists = servedPod{UID: uid, Policy: poolagent.Policy{Pool: allocation.Pool}}, true
			if allocation.Pool != "" {
				pod.Policy.Permitted = []string{allocation.Pool}
			}
		}
		// The runtime caches an attachment only at the end of its ADD.
		isOwnAllocation := (uid == "" || uid == pod.UID) && !pod.useTime.After(listTime)
		if exists && (!pod.isPending || isOwnAllocation) {
			s.podByKey[key] = servedPod{UID: pod.UID, Policy: pod.Policy, useTime: time.Now()}
		}
		s.mutex.Unlock()
	}
}

func (s *servedPods) listStartingKeys() map[string]bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys := map[string]bool{}
	for key, pod := range s.podByKey {
		if pod.isStarting() {
			keys[key] = true
		}
	}
	return keys
}

// readPodUID returns "" unless the runtime has cached the attachment.
func readPodUID(resultDirectory string, attachment cni.Attachment) string {
	name := fmt.Sprintf("%s-%s-%s", attachment.Network, attachment.ContainerID, attachment.Interface)
	return nodefs.LoadJSON[cniconfig.Result](filepath.Join(resultDirectory, name)).GetArgument("K8S_POD_UID")
}

// save first drops the entries that are older than retentionDuration.
func (s *servedPods) save() error {
	s.mutex.Lock()
	maps.DeleteFunc(s.podByKey, func(_ string, pod servedPod) bool { return time.Since(pod.useTime) > retentionDuration })
	snapshot := maps.Clone(s.podByKey)
	s.mutex.Unlock()
	maps.DeleteFunc(snapshot, func(_ string, pod servedPod) bool { return pod.isPending })
	if len(snapshot) == 0 && !nodefs.HasMarker(s.path) {
		return nil
	}
	return nodefs.SaveJSON(s.path, snapshot)
}

// maintainServedPods adopts allocations as soon as a start can require the API server, and then periodically.
// In between, it looks only for those of starting pods.
func (s *Service) maintainServedPods(ctx context.Context, served *servedPods) {
	warnings := supervisor.WarningLog{Logger: s.Logger}
	var listTime time.Time
	for supervisor.SleepFor(ctx, checkInterval) {
		var isNeeded bool
		s.view.inspect(func(state *viewState) { isNeeded = state.hasPoolOrAnnotation() })
		isDue, isStartingByKey := time.Since(listTime) >= synchronizationInterval, served.listStartingKeys()
		if !isNeeded || (!isDue && len(isStartingByKey) == 0) {
			continue
		}
		requestTime := time.Now()
		list, err := client.Get[api.AllocationList](ctx, s.Daemon, api.AllocationsPath)
		if err != nil {
			continue
		}
		allocations := slices.DeleteFunc(list.Allocations, func(allocation api.Allocation) bool {
			attachment, _ := cni.ParseAllocationID(allocation.ID)
			return !isDue && !isStartingByKey[formatKey(attachment.Network, allocation.Name)]
		})
		served.adoptAllocations(allocations, s.ResultDirectory, requestTime)
		if isDue {
			listTime = requestTime
			warnings.LogWarning(served.save())
		}
	}
	if !listTime.IsZero() {
		warnings.LogWarning(served.save())
	}
}
