package termination

import (
	"cmp"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"

	"ringlet/internal/runtime/kubernetes/kubeapi"
)

// These annotations bind a machine object to the installation that first ran on its machine. The Node cannot say that
// later: it is deleted first, and another machine may then get its name or provider ID.
const (
	machineIDAnnotation  = "ringlet/machine-id"
	providerIDAnnotation = "ringlet/provider-id"
)

// machine is the cached part of a NodeClaim of Karpenter, or of an infrastructure machine of Cluster API.
type machine struct {
	metav1.PartialObjectMetadata
	providerID string
	// boundMachineID is "" unless the annotations were written for providerID.
	boundMachineID string
	// isManaged means that the controller terminates the machine before it removes its finalizer.
	isManaged bool
}

// node is the cached part of a Node.
type node struct {
	metav1.PartialObjectMetadata
	providerID, machineID string
}

func (o *Options) summarizeMachine(item runtime.Object) runtime.Object {
	object, isUnstructured := item.(*unstructured.Unstructured)
	if !isUnstructured {
		return item
	}
	// An absent field is "".
	statusID, _, _ := unstructured.NestedString(object.Object, "status", "providerID")
	specID, _, _ := unstructured.NestedString(object.Object, "spec", "providerID")
	summary := &machine{providerID: cmp.Or(specID, statusID)}
	summary.ObjectMeta = metav1.ObjectMeta{
		Name: object.GetName(), Namespace: object.GetNamespace(), ResourceVersion: object.GetResourceVersion(),
		Finalizers: object.GetFinalizers(), DeletionTimestamp: object.GetDeletionTimestamp(),
	}
	if annotations := object.GetAnnotations(); annotations[providerIDAnnotation] == summary.providerID {
		summary.boundMachineID = annotations[machineIDAnnotation]
	}
	// Karpenter asks the provider nothing without a provider ID, and an infrastructure provider nothing without a Machine.
	isMachine := func(owner metav1.OwnerReference) bool { return owner.Kind == "Machine" }
	summary.isManaged = summary.providerID != "" && (o.ClusterName == "" ||
		(object.GetLabels()[clusterNameLabel] == o.ClusterName && slices.ContainsFunc(object.GetOwnerReferences(), isMachine)))
	return summary
}

func (o *Options) summarizeNode(item runtime.Object) runtime.Object {
	object, isNode := item.(*corev1.Node)
	if !isNode {
		return item
	}
	summary := &node{providerID: object.Spec.ProviderID, machineID: kubeapi.GetMachineID(object, o.MachineIDSource)}
	summary.Name, summary.ResourceVersion = object.Name, object.ResourceVersion
	return summary
}

// listForeignFinalizers returns the finalizers of m that no reporter of policyName has added.
func (m *machine) listForeignFinalizers(policyName string) []string {
	return slices.DeleteFunc(slices.Clone(m.Finalizers), func(name string) bool {
		return strings.HasPrefix(name, policyName+"/")
	})
}

// action is what a reporter does with one machine object.
type action int

const (
	actionNone action = iota
	// actionBind adds the guarded finalizer and the annotations, once the machine has a Node.
	actionBind
	// actionReport records the termination, and then removes the guarded finalizer.
	actionReport
	// actionRelease removes the reporter's finalizers without a report.
	actionRelease
)

// selectAction takes the result of readGuardedFinalizer, which must be newer than m.
func (o *Options) selectAction(m *machine, guardedFinalizer string) action {
	hasOwnFinalizer := len(m.listForeignFinalizers(o.PolicyName)) < len(m.Finalizers)
	isBound := slices.Contains(m.Finalizers, guardedFinalizer) && m.boundMachineID != "" && m.isManaged
	hasControllerFinalizer, isDeleting := slices.Contains(m.Finalizers, o.Finalizer), m.DeletionTimestamp != nil
	switch {
	case isBound && hasControllerFinalizer:
		return actionNone
	case isBound && isDeleting:
		return actionReport
	case hasOwnFinalizer:
		return actionRelease
	case guardedFinalizer != "" && m.isManaged && hasControllerFinalizer && !isDeleting:
		return actionBind
	}
	return actionNone
}
