package pools

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

const (
	// checkInterval is the time between two comparisons of the declarations with the plan.
	checkInterval = time.Second
	// In the first eagerDuration of a difference, about one node of the cluster adds the pools in each checkInterval.
	// Then that rate falls by slowFactor, because each attempt costs a revision of the plan.
	eagerDuration = 30 * time.Second
	slowFactor    = 30
)

// reconcilePlan adds the declared pools. It removes none, because a pool can outlive its declaration.
func (s *Service) reconcilePlan(ctx context.Context) {
	warnings, differsSince := supervisor.WarningLog{Logger: s.Logger}, time.Now()
	for supervisor.SleepFor(ctx, checkInterval) {
		var declarations []declaration
		s.view.inspect(func(state *viewState) { declarations = state.declarations })
		status := s.status.Load()
		if status == nil || !supervisor.IsServing(*status) {
			differsSince = time.Now()
			continue
		}
		period := max(status.MemberCount, 1)
		if time.Since(differsSince) > eagerDuration {
			period *= slowFactor
		}
		switch {
		case len(listMissing(declarations, status.Pools)) == 0:
			differsSince = time.Now()
			s.additionNotice.Store(nil)
		case rand.IntN(period) == 0:
			warnings.LogWarning(s.addDeclaredPools(ctx))
		}
	}
}

// addDeclaredPools acts only on declarations that it has read after the plan, and only while they stay confirmed.
// Each request names that plan's revision, so it undoes no change that follows the read, however late it arrives.
func (s *Service) addDeclaredPools(ctx context.Context) error {
	status, err := supervisor.GetStatus(ctx, s.Daemon)
	if err != nil {
		return err
	}
	declarations, err := s.readDeclarations(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isConfirmed := func() bool {
		current, err := s.readDeclarations(ctx)
		return err == nil && reflect.DeepEqual(current, declarations)
	}
	go func() {
		// The daemon may wait minutes for a quorum. It abandons the command of a caller that has disconnected.
		defer cancel()
		for supervisor.SleepFor(ctx, checkInterval) {
			if !isConfirmed() {
				return
			}
		}
	}()
	var failures []error
	for index, request := range listMissing(declarations, status.Pools) {
		if index > 0 {
			// The previous request may have made a revision.
			if status, err = supervisor.GetStatus(ctx, s.Daemon); err != nil || !isConfirmed() {
				return err
			}
		}
		request.PlanRevision = status.PlanRevision
		result, err := client.Post[api.PoolChangeResult](ctx, s.Daemon, api.PoolAddPath, request)
		if ctx.Err() != nil || (err != nil && api.ConvertError(err).Cause == advice.CausePlanChanged) {
			return nil
		} else if err != nil {
			failures = append(failures, fmt.Errorf("the chart's pool %q lacks %s: %w", request.Name, request.CIDR, err))
			continue
		}
		s.Logger.Info("added a pool of the chart",
			"pool", request.Name, "cidr", request.CIDR, "earlier_allocation_count", result.HeldCount)
	}
	if len(failures) == 0 {
		s.additionNotice.Store(nil)
		return nil
	}
	s.additionNotice.Store(new(errors.Join(failures...).Error()))
	return fmt.Errorf("cannot add the chart's pools: %w", errors.Join(failures...))
}
