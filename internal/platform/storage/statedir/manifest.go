package statedir

import (
	"bytes"
	"encoding/json"
	"errors"
	"path/filepath"
	"sync"

	"ringlet/internal/core/provenance"
)

const (
	// ManifestFileName names the runtime manifest, in the mirror's directory.
	ManifestFileName = "manifest.json"
	manifestVersion  = 1
)

// manifest is all that the runtime directory says about the state, apart from its entries. It holds for one boot.
// Without a readable manifest of this version, the state is verified again.
type manifest struct {
	Version int              `json:"version"`
	BootID  string           `json:"boot_id"`
	Usage   provenance.Usage `json:"usage"`
	// MirrorSalt is that of the mirror to which Usage.FirstSequence applies.
	MirrorSalt   uint64       `json:"mirror_salt"`
	Verification Verification `json:"verification"`
}

// Verification is how far peers have confirmed the state during this boot.
type Verification struct {
	// Progress is opaque to this package. It is empty until the caller saves one for this state.
	Progress json.RawMessage `json:"progress,omitempty"`
	// IsRestored means that the data directory was restored from the mirror after Progress was saved.
	IsRestored bool `json:"is_restored,omitempty"`
}

type manifestFile struct {
	isFromEarlierBoot bool
	// mutex guards value and the file. saved is the file's content, which lags value after a failed write.
	mutex sync.Mutex
	value manifest
	saved []byte
}

func (d *Directories) getManifestPath() string {
	return filepath.Join(d.MirrorDirectory, ManifestFileName)
}

func (d *Directories) loadManifest() {
	var loaded manifest
	content, err := d.FileSystem.ReadFile(d.getManifestPath())
	if legacy, hasLocation := d.readLegacyManifest(); hasLocation || err != nil {
		loaded, content = legacy, nil
	} else if json.Unmarshal(content, &loaded) != nil || loaded.Version != manifestVersion {
		loaded = manifest{BootID: d.Machine.BootID}
	}
	d.manifest.isFromEarlierBoot = loaded.BootID != d.Machine.BootID
	if d.manifest.isFromEarlierBoot {
		loaded = manifest{}
	}
	loaded.Version, loaded.BootID = manifestVersion, d.Machine.BootID
	d.manifest.value, d.manifest.saved = loaded, content
}

// updateManifest applies change in memory, also if it then fails to write the file.
func (d *Directories) updateManifest(change func(*manifest)) error {
	d.manifest.mutex.Lock()
	defer d.manifest.mutex.Unlock()
	change(&d.manifest.value)
	content, err := json.Marshal(d.manifest.value)
	if err != nil || bytes.Equal(content, d.manifest.saved) {
		return err
	}
	d.manifest.saved = nil
	if err := d.WriteFile(d.getManifestPath(), content); err != nil {
		return err
	}
	d.manifest.saved = content
	return d.removeLegacyManifest()
}

func (d *Directories) getManifest() manifest {
	d.manifest.mutex.Lock()
	defer d.manifest.mutex.Unlock()
	return d.manifest.value
}

// GetUsage returns where this boot last saved the state. It is safe for concurrent use.
func (d *Directories) GetUsage() provenance.Usage { return d.getManifest().Usage }

// BeginUsage notes that the state is saved in the directory that is now at the configured path, from
// sequence on, with a mirror that has mirrorSalt. SaveManifest must follow if that mirror is installed.
func (d *Directories) BeginUsage(sequence, mirrorSalt uint64) error {
	current, err := d.readMountedLocation()
	if err != nil {
		return err
	}
	d.manifest.mutex.Lock()
	defer d.manifest.mutex.Unlock()
	value := &d.manifest.value
	if current.IsSameDirectory(value.Usage.Location) && mirrorSalt == value.MirrorSalt {
		sequence = value.Usage.FirstSequence
	}
	value.Usage, value.MirrorSalt = provenance.Usage{Location: current, FirstSequence: sequence}, mirrorSalt
	return nil
}

// SaveManifest writes the manifest if it has changed.
func (d *Directories) SaveManifest() error { return d.updateManifest(func(*manifest) {}) }

// AcceptUnmount declares that no disk will cover the data directory again.
func (d *Directories) AcceptUnmount() {
	d.manifest.mutex.Lock()
	defer d.manifest.mutex.Unlock()
	d.manifest.value.Usage.MountPoint = ""
}

// GetVerification is safe for concurrent use.
func (d *Directories) GetVerification() Verification { return d.getManifest().Verification }

// SaveVerification is safe for concurrent use.
func (d *Directories) SaveVerification(verification Verification) error {
	return d.updateManifest(func(value *manifest) { value.Verification = verification })
}

// MarkRestored must precede a restore from the mirror, because the start after a kill finds an intact state.
func (d *Directories) MarkRestored() error {
	return errors.Join(d.removeLegacyProgress(),
		d.updateManifest(func(value *manifest) { value.Verification.IsRestored = true }))
}

// DiscardVerification must precede the use of a state that the mirror does not contain,
// because the start after a kill finds that state beside its mirror.
func (d *Directories) DiscardVerification() error {
	if err := d.removeLegacyProgress(); err != nil {
		return err
	}
	if d.SaveVerification(Verification{}) == nil {
		return nil
	}
	return d.RemoveIfPresent(d.getManifestPath()) // This works in a full runtime directory too.
}
