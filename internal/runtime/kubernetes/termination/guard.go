package termination

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
)

var (
	admissionGroup  = schema.GroupVersion{Group: "admissionregistration.k8s.io", Version: "v1"}
	policyResource  = admissionGroup.WithResource("validatingadmissionpolicies")
	bindingResource = admissionGroup.WithResource("validatingadmissionpolicybindings")
)

// readGuardedFinalizer returns the finalizer that the admission policy now guards, or "" if the policy or its binding is
// absent. The name changes whenever either is edited or created again, so a finalizer that has outlasted a gap in the
// policy, or that was copied from another cluster, proves nothing.
func (r *Reporter) readGuardedFinalizer(ctx context.Context) (string, error) {
	digest := sha256.New()
	for _, resource := range []schema.GroupVersionResource{policyResource, bindingResource} {
		object, err := r.objects.Resource(resource).Get(ctx, r.PolicyName, metav1.GetOptions{})
		if apierrors.IsNotFound(err) {
			return "", nil
		} else if err != nil {
			return "", err
		}
		fmt.Fprintln(digest, object.GetUID(), object.GetGeneration())
	}
	return fmt.Sprintf("%s/%.8x", r.PolicyName, digest.Sum(nil)), nil
}

// bindMachine adds guardedFinalizer and machineID to m, after a dry run has shown that the policy is in effect for m.
func (r *Reporter) bindMachine(ctx context.Context, m *machine, guardedFinalizer, machineID string) error {
	err := r.patchMetadata(ctx, m, map[string]any{"finalizers": []string{guardedFinalizer}}, metav1.DryRunAll)
	if err == nil {
		return fmt.Errorf("the admission policy %s is not in effect for %s, so its termination would give no evidence",
			r.PolicyName, m.Name)
	}
	if !strings.Contains(err.Error(), "ValidatingAdmissionPolicy '"+r.PolicyName+"'") {
		return err
	}
	return r.patchMetadata(ctx, m, map[string]any{
		"finalizers":  append(slices.Clip(m.Finalizers), guardedFinalizer),
		"annotations": map[string]string{machineIDAnnotation: machineID, providerIDAnnotation: m.providerID},
	})
}

func (r *Reporter) releaseMachine(ctx context.Context, m *machine) error {
	return r.patchMetadata(ctx, m, map[string]any{"finalizers": m.listForeignFinalizers(r.PolicyName)})
}

// patchMetadata fails with a conflict if the object has changed since m was cached.
func (r *Reporter) patchMetadata(ctx context.Context, m *machine, metadata map[string]any, dryRun ...string) error {
	metadata["resourceVersion"] = m.ResourceVersion
	patch, _ := json.Marshal(map[string]any{"metadata": metadata}) // Strings always encode.
	_, err := r.objects.Resource(r.Resource).Namespace(m.Namespace).
		Patch(ctx, m.Name, types.MergePatchType, patch, metav1.PatchOptions{DryRun: dryRun})
	return err
}
