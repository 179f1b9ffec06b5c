package kubeapi

import (
	"context"
	"encoding/json"
	"path"
	"strings"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/rest"
)

// DataObject is a ConfigMap or a Secret, whose values stay in base64. Its resource is "configmaps/NAME" or
// "secrets/NAME".
type DataObject struct {
	metav1.TypeMeta
	Metadata metav1.ObjectMeta `json:"metadata"`
	Data     map[string]string `json:"data"`
}

func (c *Client) selectObject(request *rest.Request, resource string) *rest.Request {
	return request.Namespace(c.namespace).Resource(path.Dir(resource)).Name(path.Base(resource))
}

// GetDataObject reads one DataObject.
func (c *Client) GetDataObject(ctx context.Context, resource string) (DataObject, error) {
	return sendRequest[DataObject](ctx, c, c.selectObject(c.core.Get(), resource))
}

// PatchData stores the fields of changes in a DataObject, and deletes those that are nil. It fails unless
// resourceVersion is the object's current one, or empty.
func (c *Client) PatchData(ctx context.Context, resource, resourceVersion string, changes map[string]*string) error {
	// Strings always encode.
	patch, _ := json.Marshal(map[string]any{"metadata": metav1.ObjectMeta{ResourceVersion: resourceVersion}, "data": changes})
	_, err := sendRequest[DataObject](ctx, c, c.selectObject(c.core.Patch(types.MergePatchType), resource).Body(patch))
	return err
}

// InitializeField returns a field of a DataObject, or "". If the field is empty, it first
// stores candidate, unless that is empty too. Of concurrent candidates exactly one is stored.
func (c *Client) InitializeField(ctx context.Context, resource, field, candidate string) (string, error) {
	current, err := c.GetDataObject(ctx, resource)
	if stored := strings.TrimSpace(current.Data[field]); err != nil || stored != "" || candidate == "" {
		return stored, err
	}
	err = c.PatchData(ctx, resource, current.Metadata.ResourceVersion, map[string]*string{field: &candidate})
	if err != nil {
		return "", err
	}
	return candidate, nil
}

// ApplyConfigMap creates or overwrites a ConfigMap, which Kubernetes deletes with secret.
func (c *Client) ApplyConfigMap(ctx context.Context, name string, data map[string]string, secret DataObject) error {
	owner := metav1.OwnerReference{APIVersion: "v1", Kind: "Secret", Name: secret.Metadata.Name, UID: secret.Metadata.UID}
	manifest, _ := json.Marshal(DataObject{ // Strings always encode.
		TypeMeta: metav1.TypeMeta{APIVersion: "v1", Kind: "ConfigMap"},
		Metadata: metav1.ObjectMeta{Name: name, OwnerReferences: []metav1.OwnerReference{owner}}, Data: data,
	})
	request := c.selectObject(c.core.Patch(types.ApplyPatchType), "configmaps/"+name).
		Param("fieldManager", "ringlet").Param("force", "true").Body(manifest)
	_, err := sendRequest[DataObject](ctx, c, request)
	return err
}
