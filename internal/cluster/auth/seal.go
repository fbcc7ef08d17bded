package auth

import (
	"encoding/base64"
	"encoding/json"
	"strings"
)

// Signer is rpc.Signer, which signs under the cluster's secret.
type Signer interface {
	Sign(message string) []byte
	Signed(message string, signature []byte) bool
}

var sealEncoding = base64.RawURLEncoding

// seal returns a value as text that its holder can read but not change. It opens only for the same purpose, at gateways with the same provider.
func (p *Provider) seal(purpose string, value any) string {
	data, _ := json.Marshal(value) // The values are this package's own plain structs.
	body := sealEncoding.EncodeToString(data)
	return body + "." + sealEncoding.EncodeToString(p.signer.Sign(p.sealedMessage(purpose, body)))
}

// unseal reports whether seal made a text, and if so fills in value.
func (p *Provider) unseal(purpose, text string, value any) bool {
	body, encoded, _ := strings.Cut(text, ".")
	signature, err := sealEncoding.DecodeString(encoded)
	if err != nil || !p.signer.Signed(p.sealedMessage(purpose, body), signature) {
		return false
	}
	data, err := sealEncoding.DecodeString(body)
	return err == nil && json.Unmarshal(data, value) == nil
}

func (p *Provider) sealedMessage(purpose, body string) string {
	return "sealed " + purpose + "\n" + p.fingerprint + "\n" + body
}
