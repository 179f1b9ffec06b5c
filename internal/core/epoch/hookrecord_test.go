package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

func TestHookStatusFollowsTheAnswersAboutTheCurrentMachine(t *testing.T) {
	h, id := newHistory(t, 3), createID(3)
	for _, step := range []struct {
		name, machineID, answeredMachineID string
		isDestroyed, isSilent              bool
		expected                           epoch.HookStatus
	}{
		{name: "another machine exists", machineID: "first", answeredMachineID: "other", expected: epoch.HookUnverified},
		{name: "the machine exists", machineID: "first", answeredMachineID: "first", expected: epoch.HookVerified},
		{name: "another machine is destroyed", machineID: "first", answeredMachineID: "other", isDestroyed: true, expected: epoch.HookVerified},
		{name: "the member does not refute a report", answeredMachineID: "first", isDestroyed: true, isSilent: true, expected: epoch.HookVerified},
		{name: "a verified machine ID changes", machineID: "second", expected: epoch.HookUnverified},
		{name: "the member refutes a report", machineID: "second", answeredMachineID: "second", isDestroyed: true, expected: epoch.HookVoid},
		{name: "the hook retracts the report", machineID: "second", answeredMachineID: "second", expected: epoch.HookVoid},
		{name: "a void machine ID changes", machineID: "third", expected: epoch.HookUnverified},
	} {
		poll := h.createPoll(id)
		if !step.isSilent {
			description := createMember(id)
			description.MachineID = step.machineID
			poll.Responders[id] = epoch.Responder{Description: description}
		}
		if step.answeredMachineID != "" {
			poll.HookAnswers = map[epoch.HookAnswer]bool{{ID: id, MachineID: step.answeredMachineID, IsDestroyed: step.isDestroyed}: true}
		}
		h.decideRound(poll)
		require.Equal(t, step.expected, h.DecodeHookRecord().GetStatus(id), step.name)
		require.Equal(t, epoch.HookUnverified, h.DecodeHookRecord().GetStatus(createID(1)), step.name)
	}
}

func TestHookAnswerChangesTheStatusOfOnlyItsMember(t *testing.T) {
	h := newHistory(t, 3)
	for _, verified := range h.Members {
		poll := h.createPoll()
		poll.HookAnswers = map[epoch.HookAnswer]bool{{ID: verified.ID, MachineID: verified.MachineID}: true}
		record := h.ComputeNext(poll).DecodeHookRecord()
		for _, id := range []hostid.ID{createID(1), createID(2), createID(3), {Domain: ownDomain, Epoch: h.Number, Node: 9}} {
			require.Equal(t, id == verified.ID, record.GetStatus(id) == epoch.HookVerified, id)
		}
	}
}
