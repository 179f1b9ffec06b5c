package clusterkey

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
)

// saltBytes random bytes precede each datagram and select its AES key, so
// no limit on the messages per key applies to a fleet that shares one Key.
const saltBytes = 16

// SealDatagram encrypts and authenticates plaintext with the first key.
func (keys Keyring) SealDatagram(plaintext []byte) ([]byte, error) {
	salt := make([]byte, saltBytes)
	_, _ = rand.Read(salt) // crypto/rand.Read never returns an error.
	sealer, err := keys[0].deriveDatagramCipher(salt)
	if err != nil {
		return nil, err
	}
	return sealer.Seal(salt, nil, plaintext, nil), nil
}

// OpenDatagram returns the plaintext of a datagram that any of keys has sealed, or else ErrUnknownKey.
func (keys Keyring) OpenDatagram(datagram []byte) ([]byte, error) {
	if len(datagram) < saltBytes {
		return nil, ErrUnknownKey
	}
	for _, key := range keys {
		opener, err := key.deriveDatagramCipher(datagram[:saltBytes])
		if err != nil {
			return nil, err
		}
		if plaintext, err := opener.Open(nil, nil, datagram[saltBytes:], nil); err == nil {
			return plaintext, nil
		}
	}
	return nil, ErrUnknownKey
}

func (k Key) deriveDatagramCipher(salt []byte) (cipher.AEAD, error) {
	derived, err := hkdf.Key(sha256.New, k[:], salt, "ringlet peer datagram v1", len(k))
	if err != nil {
		return nil, fmt.Errorf("derive the datagram key: %w", err)
	}
	block, err := aes.NewCipher(derived)
	if err != nil {
		return nil, fmt.Errorf("create the datagram cipher: %w", err)
	}
	return cipher.NewGCMWithRandomNonce(block)
}
