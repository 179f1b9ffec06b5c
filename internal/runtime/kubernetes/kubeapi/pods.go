package kubeapi

import (
	"context"
	"maps"
	"net/url"
	"slices"
)

// Pod has the fields of a Ringlet pod that the agent reads.
type Pod struct {
	Metadata struct{ Name, DeletionTimestamp string }
	Spec     struct {
		NodeName string
		Affinity struct {
			NodeAffinity struct {
				RequiredDuringSchedulingIgnoredDuringExecution struct {
					NodeSelectorTerms []struct{ MatchFields []struct{ Values []string } }
				}
			}
		}
		Containers []container
	}
	Status struct{ Conditions []podCondition }
}

type container struct {
	Args      []string
	Resources struct{ Requests map[string]string }
}

type podCondition struct{ Type, Status string }

// HasCondition reports whether the named condition is true.
func (p Pod) HasCondition(name string) bool {
	return slices.Contains(p.Status.Conditions, podCondition{name, "True"})
}

// HasArgument reports whether a container of p has the argument.
func (p Pod) HasArgument(argument string) bool {
	return slices.ContainsFunc(p.Spec.Containers, func(c container) bool { return slices.Contains(c.Args, argument) })
}

// HasEqualRequests reports whether the containers of p and other request the same resources.
func (p Pod) HasEqualRequests(other Pod) bool {
	return slices.EqualFunc(p.Spec.Containers, other.Spec.Containers, func(left, right container) bool {
		return maps.Equal(left.Resources.Requests, right.Resources.Requests)
	})
}

// RequiresNode reports whether the DaemonSet has created p for nodeName, even if p is not scheduled yet.
func (p Pod) RequiresNode(nodeName string) bool {
	for _, term := range p.Spec.Affinity.NodeAffinity.RequiredDuringSchedulingIgnoredDuringExecution.NodeSelectorTerms {
		for _, requirement := range term.MatchFields {
			if slices.Contains(requirement.Values, nodeName) {
				return true
			}
		}
	}
	return false
}

// ListAllPods returns every Ringlet pod from etcd, which is only for rare decisions.
func (c *Client) ListAllPods(ctx context.Context) ([]Pod, error) {
	return c.listPods(ctx, url.Values{})
}

// ListPodsOfNode returns Ringlet pods from the API server's cache. An empty nodeName selects the unscheduled ones.
func (c *Client) ListPodsOfNode(ctx context.Context, nodeName string) ([]Pod, error) {
	return c.listPods(ctx, url.Values{"fieldSelector": {"spec.nodeName=" + nodeName}, "resourceVersion": {"0"}})
}

func (c *Client) listPods(ctx context.Context, query url.Values) (pods []Pod, _ error) {
	query.Set("labelSelector", "app.kubernetes.io/name=ringlet")
	query.Set("limit", "200")
	for {
		page, err := getObject[list[Pod]](ctx, c, c.formatPath("/api/v1", "pods?"+query.Encode()))
		pods = append(pods, page.Items...)
		if err != nil || page.Metadata.Continue == "" {
			return pods, err
		}
		query.Set("continue", page.Metadata.Continue)
	}
}
