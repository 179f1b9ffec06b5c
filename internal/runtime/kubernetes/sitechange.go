package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/runtime/kubernetes/nodefs"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

// getSiteChangePath returns the marker of a leave that the agent has started, and that a reset must follow.
func (o *options) getSiteChangePath() string {
	return filepath.Join(o.dataDirectory, "kubernetes-site-change")
}

// followLabelAfterAdmission makes a host leave that has just been admitted to another site than its label names.
// A joiner cannot withdraw its request, so this is the first time at which it leaves no member behind.
// It returns errRestart if the leave may have taken effect. A daemon that has left completes that after a restart.
func (a *agent) followLabelAfterAdmission(ctx context.Context, status api.Status, canServe bool) error {
	if status.HostID == "" {
		a.isJoining = true
		return nil
	} else if !canServe {
		return nil
	}
	isNewMember := a.isJoining && status.AllocationCount == 0
	a.isJoining = false
	markerPath := a.options.getSiteChangePath()
	if isNewMember && a.hasOtherSiteLabel(ctx, status.Site) && nodefs.SetMarker(markerPath, true) == nil {
		a.Logger.Warn("the node was relabelled while it joined, so it leaves and joins again", "previous", status.Site, "site", a.label.site)
		err := a.requestLeave(ctx)
		if refusal, isReply := errors.AsType[*api.Error](err); !isReply || refusal.Cause == advice.CauseLeaveUnconfirmed {
			return errRestart
		}
		a.LogWarning(fmt.Errorf("the node stays in site %q: %w", status.Site, err))
	}
	// An operator's later leave must not be followed by a reset.
	if nodefs.HasMarker(markerPath) {
		a.LogWarning(nodefs.SetMarker(markerPath, false))
	}
	return nil
}

// requestLeave repeats a refused leave, because the site may have only just regained its quorum.
func (a *agent) requestLeave(ctx context.Context) error {
	for deadline := time.Now().Add(supervisor.LivenessTimeout); ; {
		attempt, cancel := context.WithTimeout(ctx, supervisor.LivenessTimeout)
		_, err := client.Post[api.Empty](attempt, a.client, api.LeavePath, nil)
		cancel()
		refusal, isReply := errors.AsType[*api.Error](err)
		if !isReply || refusal.Cause == advice.CauseLeaveUnconfirmed || refusal.Cause == advice.CauseLastHost ||
			time.Now().After(deadline) || a.lock.IsRequested() || !supervisor.SleepFor(ctx, restartDelay) {
			return err
		}
	}
}

// hasOtherSiteLabel is false if the API server does not answer, since a node must be able to join without it.
func (a *agent) hasOtherSiteLabel(ctx context.Context, site string) bool {
	if a.options.site != "" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, shortRequestTimeout)
	defer cancel()
	_, err := a.label.readNode(ctx, site)
	return err == nil && a.label.site != site
}
