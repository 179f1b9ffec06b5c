package termination

import (
	"context"

	"k8s.io/apimachinery/pkg/api/meta"
	metainternalversion "k8s.io/apimachinery/pkg/apis/meta/internalversion"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/tools/cache"
)

const pageSize = 500

// newSummaryInformer returns an informer that caches only the results of summarize, which must return a summary
// unchanged. It summarizes each page of a list before it requests the next, since an informer would otherwise hold all
// complete objects at once.
func newSummaryInformer(
	source cache.ListerWatcherWithContext, example runtime.Object, summarize func(runtime.Object) runtime.Object,
	indexers cache.Indexers,
) cache.SharedIndexInformer {
	// The informer's own pager is not used: after an expired continue token it requests all objects in one reply.
	listAllPages := func(ctx context.Context, _ metav1.ListOptions) (runtime.Object, error) {
		var summaries metainternalversion.List
		for {
			// With the resourceVersion "0", the API server ignores a limit.
			page, err := source.ListWithContext(ctx, metav1.ListOptions{Limit: pageSize, Continue: summaries.Continue})
			if err != nil {
				return nil, err
			}
			summaries.ResourceVersion = page.(metav1.ListInterface).GetResourceVersion()
			summaries.Continue = page.(metav1.ListInterface).GetContinue()
			err = meta.EachListItem(page, func(item runtime.Object) error {
				summaries.Items = append(summaries.Items, summarize(item))
				return nil
			})
			if err != nil || summaries.Continue == "" {
				return &summaries, err
			}
		}
	}
	informer := cache.NewSharedIndexInformer(
		&cache.ListWatch{ListWithContextFunc: listAllPages, WatchFuncWithContext: source.WatchWithContext}, example, 0, indexers)
	// SetTransform fails only for a running informer.
	_ = informer.SetTransform(func(item any) (any, error) { return summarize(item.(runtime.Object)), nil })
	return informer
}
