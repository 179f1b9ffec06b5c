package cli

import (
	"github.com/spf13/cobra"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
)

// Shell completion offers nothing, and reports no error, if the daemon does not answer.

func (app *application) completeAllocationIDs(command *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
	list, _ := client.Get[api.AllocationList](command.Context(), app.newClient(), api.AllocationsPath)
	ids := make([]string, len(list.Allocations))
	for index, allocation := range list.Allocations {
		ids[index] = allocation.ID
	}
	return ids, cobra.ShellCompDirectiveNoFileComp
}

func (app *application) completeHostNames(command *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
	list, _ := client.Get[api.MemberList](command.Context(), app.newClient(), api.MembersPath)
	names := make([]string, len(list.Members))
	for index, member := range list.Members {
		names[index] = cobra.CompletionWithDesc(member.Name, member.State)
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
