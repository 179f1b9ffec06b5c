package kubeapi

import (
	"context"
	"net/netip"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// Pod has the fields of a Ringlet pod that the agent reads, so that a list of 16,000 stays small.
type Pod struct {
	Name, NodeName string
	CreationTime   time.Time
	// DeletionTime is nil unless the pod is terminating.
	DeletionTime *metav1.Time
	// RequiredNodes has the node for which the DaemonSet has created the pod, even if the pod is not scheduled yet.
	RequiredNodes  []string
	TrueConditions []corev1.PodConditionType
	Arguments      []string
	NodeSelector   map[string]string
	requests       []corev1.ResourceList
}

func summarizePod(pod corev1.Pod) Pod {
	summary := Pod{Name: pod.Name, NodeName: pod.Spec.NodeName, CreationTime: pod.CreationTimestamp.Time, DeletionTime: pod.DeletionTimestamp}
	summary.NodeSelector = pod.Spec.NodeSelector
	for _, condition := range pod.Status.Conditions {
		if condition.Status == corev1.ConditionTrue {
			summary.TrueConditions = append(summary.TrueConditions, condition.Type)
		}
	}
	for _, container := range pod.Spec.Containers {
		summary.Arguments = append(summary.Arguments, container.Args...)
		summary.requests = append(summary.requests, container.Resources.Requests)
	}
	affinity := pod.Spec.Affinity
	if affinity == nil || affinity.NodeAffinity == nil {
		return summary
	}
	if selector := affinity.NodeAffinity.RequiredDuringSchedulingIgnoredDuringExecution; selector != nil {
		for _, term := range selector.NodeSelectorTerms {
			for _, requirement := range term.MatchFields {
				summary.RequiredNodes = append(summary.RequiredNodes, requirement.Values...)
			}
		}
	}
	return summary
}

// HasCondition reports whether the named condition is true.
func (p Pod) HasCondition(name corev1.PodConditionType) bool {
	return slices.Contains(p.TrueConditions, name)
}

// HasEqualRequests reports whether the containers of p and other request the same resources.
func (p Pod) HasEqualRequests(other Pod) bool {
	return equality.Semantic.DeepEqual(p.requests, other.requests)
}

// GetPod reads one pod of the chart's namespace.
func (c *Client) GetPod(ctx context.Context, name string) (corev1.Pod, error) {
	return sendRequest[corev1.Pod](ctx, c, c.core.Get().Namespace(c.namespace).Resource("pods").Name(name))
}

// ListAllPods returns every Ringlet pod from etcd, which is only for rare decisions.
func (c *Client) ListAllPods(ctx context.Context) ([]Pod, error) {
	return c.listPods(ctx, metav1.ListOptions{})
}

// ListPodsOfNode returns Ringlet pods from the API server's cache. An empty nodeName selects the unscheduled ones.
func (c *Client) ListPodsOfNode(ctx context.Context, nodeName string) ([]Pod, error) {
	return c.listPods(ctx, metav1.ListOptions{FieldSelector: "spec.nodeName=" + nodeName, ResourceVersion: "0"})
}

func (c *Client) listPods(ctx context.Context, options metav1.ListOptions) (pods []Pod, _ error) {
	options.LabelSelector, options.Limit = "app.kubernetes.io/name=ringlet", 200
	for {
		request := c.core.Get().Namespace(c.namespace).Resource("pods").VersionedParams(&options, metav1.ParameterCodec)
		page, err := sendRequest[corev1.PodList](ctx, c, request)
		for _, pod := range page.Items {
			pods = append(pods, summarizePod(pod))
		}
		if err != nil || page.Continue == "" {
			return pods, err
		}
		options.Continue = page.Continue
	}
}

// FindPodInBlock returns a pod of any namespace that has not ended and has an address of block, or nil.
// It reads every pod from etcd, which is only for the founding.
func (c *Client) FindPodInBlock(ctx context.Context, block netip.Prefix) (*corev1.Pod, error) {
	isInBlock := func(assigned corev1.PodIP) bool {
		address, _ := netip.ParseAddr(assigned.IP) // No block contains the zero address.
		return block.Contains(address)
	}
	options := metav1.ListOptions{Limit: 200}
	for {
		request := c.core.Get().Resource("pods").VersionedParams(&options, metav1.ParameterCodec)
		page, err := sendRequest[corev1.PodList](ctx, c, request)
		for _, pod := range page.Items {
			hasEnded := pod.Status.Phase == corev1.PodSucceeded || pod.Status.Phase == corev1.PodFailed
			if !hasEnded && !pod.Spec.HostNetwork && slices.ContainsFunc(pod.Status.PodIPs, isInBlock) {
				return &pod, nil
			}
		}
		if err != nil || page.Continue == "" {
			return nil, err
		}
		options.Continue = page.Continue
	}
}
