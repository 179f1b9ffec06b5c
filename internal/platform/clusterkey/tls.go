package clusterkey

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"slices"

	"ringlet/internal/core/env"
)

// ErrUnknownKey means that a peer presented a key that is not in the key file.
var ErrUnknownKey = env.ErrUnknownKey

// NewTLSConfig returns a TLS 1.3 configuration for both ends of a link. Each key
// determines one Ed25519 key pair, and a peer is accepted if it proves possession
// of any of them. Names and validity periods are not checked, so authentication
// does not depend on clocks.
func (keys Keyring) NewTLSConfig() (*tls.Config, error) {
	privateKeys := make([]ed25519.PrivateKey, len(keys))
	for index, key := range keys {
		seed, err := hkdf.Key(sha256.New, key[:], nil, "ringlet peer authentication v1", ed25519.SeedSize)
		if err != nil {
			return nil, fmt.Errorf("derive the TLS key: %w", err)
		}
		privateKeys[index] = ed25519.NewKeyFromSeed(seed)
	}
	presented := privateKeys[0]
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, presented.Public(), presented)
	if err != nil {
		return nil, fmt.Errorf("create the TLS certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: presented}},
		ClientAuth:   tls.RequireAnyClientCert,
		// VerifyConnection replaces chain verification with key pinning.
		InsecureSkipVerify: true,
		VerifyConnection:   func(state tls.ConnectionState) error { return verifyPeer(state, privateKeys) },
		// A hybrid post-quantum exchange would triple the size of a handshake.
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

func verifyPeer(state tls.ConnectionState, accepted []ed25519.PrivateKey) error {
	if len(state.PeerCertificates) > 0 {
		presented, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
		if ok && slices.ContainsFunc(accepted, func(key ed25519.PrivateKey) bool { return presented.Equal(key.Public()) }) {
			return nil
		}
	}
	return ErrUnknownKey
}
