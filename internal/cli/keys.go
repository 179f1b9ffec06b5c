package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/platform/clusterkey"
	"ringlet/internal/runtime/savedstate"
)

func (app *application) newKeygenCommand() *cobra.Command {
	var dataDirectory string
	command := &cobra.Command{
		Use: "keygen FILE", Short: "Write a new cluster key to FILE, which must not exist", Args: requireArguments(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := os.MkdirAll(filepath.Dir(arguments[0]), 0o700); err != nil {
				return err
			}
			keys := clusterkey.Keyring{clusterkey.GenerateKey()}
			createFile, remark := keys.CreateFileWithToken, fmt.Sprintf("Wrote %s, which permits one `ringlet init`. Keep it on only one host.", arguments[0]+clusterkey.TokenSuffix)
			// The key of a rotation reaches the daemon by any route, so the daemon might never find its token.
			if app.isClusterMember(command.Context()) || savedstate.HasCluster(dataDirectory) {
				createFile, remark = keys.CreateFile, "Wrote no founding token, because this host has a cluster, or its daemon cannot be asked."
			}
			if err := createFile(arguments[0]); err != nil {
				return err
			}
			return app.printResult(api.KeyList{Fingerprints: keys.ListFingerprints()}, func(text *printer) {
				text.printLinef("Wrote key %s to %s. Copy this file to every host, and keep it secret.", keys[0].Fingerprint(), arguments[0])
				text.printLinef("%s", remark)
			})
		},
	}
	addDataDirectoryFlag(command.Flags(), &dataDirectory)
	return command
}

// isClusterMember is true unless no daemon listens, or it knows no cluster.
func (app *application) isClusterMember(ctx context.Context) bool {
	status, err := client.Get[api.Status](ctx, app.newClient(), api.StatusPath)
	return status.ClusterID != "" || (err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ECONNREFUSED))
}

func (app *application) newKeyCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use: "key", Short: "Rotate the cluster key without downtime",
		Long: "Rotate the cluster key without downtime. Make one new key with `ringlet keygen FILE`,\n" +
			"then finish each step on every host before the next, as `ringlet key status` shows:\n\n" +
			"  1. ringlet key add NEW_FILE\n  2. ringlet key use NEW_FINGERPRINT\n  3. ringlet key remove OLD_FINGERPRINT",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	addKeyFileFlag(command.PersistentFlags(), &path)
	addEdit := func(usage, description string, edit func(clusterkey.Keyring, string) (clusterkey.Keyring, error)) {
		command.AddCommand(&cobra.Command{
			Use: usage, Short: description, Args: requireArguments(cobra.ExactArgs(1)),
			RunE: func(command *cobra.Command, arguments []string) error {
				keys, err := clusterkey.ReadFile(path)
				if err != nil {
					return err
				}
				if keys, err = edit(keys, arguments[0]); err != nil {
					return err
				}
				return app.installKeys(command.Context(), path, keys)
			},
		})
	}
	addEdit("add FILE", "Also accept the keys in FILE", addKeys)
	addEdit("use FINGERPRINT", "Present an accepted key to peers", promoteKey)
	addEdit("remove FINGERPRINT", "Stop accepting a key", removeKey)
	command.AddCommand(app.newKeyStatusCommand(), &cobra.Command{
		Use: "list", Short: "List the fingerprints in the key file", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			keys, err := clusterkey.ReadFile(path)
			if err != nil {
				return err
			}
			return app.printKeys(keys, "")
		},
	})
	return command
}

func addKeys(keys clusterkey.Keyring, path string) (clusterkey.Keyring, error) {
	added, err := clusterkey.ReadFile(path)
	for _, key := range added {
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	if len(keys) > clusterkey.MaxKeyCount {
		return nil, fmt.Errorf("%d keys exceed the limit of %d; remove an old key first", len(keys), clusterkey.MaxKeyCount)
	}
	if err != nil {
		return nil, err
	}
	// The added keys now belong to a cluster.
	return keys, clusterkey.DeleteTokens(path)
}

func promoteKey(keys clusterkey.Keyring, fingerprint string) (clusterkey.Keyring, error) {
	index, err := findKey(keys, fingerprint)
	if err != nil {
		return nil, err
	}
	keys[0], keys[index] = keys[index], keys[0]
	return keys, nil
}

func removeKey(keys clusterkey.Keyring, fingerprint string) (clusterkey.Keyring, error) {
	index, err := findKey(keys, fingerprint)
	if err != nil {
		return nil, err
	}
	if index == 0 {
		return nil, fmt.Errorf("this host presents key %s to its peers; run `ringlet key use FINGERPRINT` with another key first", keys[0].Fingerprint())
	}
	return slices.Delete(keys, index, index+1), nil
}

func findKey(keys clusterkey.Keyring, fingerprint string) (int, error) {
	fingerprints := keys.ListFingerprints()
	index := slices.Index(fingerprints, strings.ToLower(strings.TrimSpace(fingerprint)))
	if index < 0 {
		// The argument is not repeated, since it could be a secret key given by mistake.
		return 0, fmt.Errorf("no key has that fingerprint; the key file has %s", strings.Join(fingerprints, ", "))
	}
	return index, nil
}

// installKeys replaces the key file and makes a running daemon reread it.
func (app *application) installKeys(ctx context.Context, path string, keys clusterkey.Keyring) error {
	if err := keys.ReplaceFile(path); err != nil {
		return err
	}
	loaded, err := client.Post[api.KeyList](ctx, app.newClient(), api.KeysReloadPath, nil)
	switch {
	case isDaemonDown(err):
		return app.printKeys(keys, "No daemon runs in "+app.runtimeDirectory+"; the keys apply when it starts.")
	case err != nil:
		return fmt.Errorf("%s is updated, but the daemon has not reloaded it: %w", path, err)
	case !slices.Equal(loaded.Fingerprints, keys.ListFingerprints()):
		return fmt.Errorf("%s is updated, but the daemon reads another file; repeat the command with the daemon's --key-file", path)
	}
	return app.printKeys(keys, "The daemon has reloaded the keys.")
}

func (app *application) printKeys(keys clusterkey.Keyring, note string) error {
	return app.printResult(api.KeyList{Fingerprints: keys.ListFingerprints()}, func(text *printer) {
		text.printRow(keys[0].Fingerprint(), "presented and accepted")
		for _, key := range keys[1:] {
			text.printRow(key.Fingerprint(), "accepted")
		}
		if note != "" {
			text.printRow(note)
		}
	})
}
