package secret

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMalformedURLIsShownWithoutItsLogin(t *testing.T) {
	for address, want := range map[string]string{
		"https://bot:ab/cd@host/acme/web":    "https://***@host/acme/web",
		"https://bot:a@b#c@host/web":         "https://***@host/web",
		"bot:secret@host/acme/web":           "***@host/acme/web",
		"https://bot:secret":                 "https://***",
		"https://bot@host/web?token=secret":  "https://***@host/web",
		"https://host/acme/web?token=secret": "https://***",
	} {
		require.Equal(t, want, WithoutLogin(address))
	}
}

func TestAMessageLosesTheLoginsOfItsInputs(t *testing.T) {
	const address = `https://bot:a//"b c@host/web`
	inputs := []string{"push", "--server=" + address, "ssh://git@host/web", "s3://key:one@first,s3://key:two@second"}
	for message, want := range map[string]string{
		"stat " + address:                   "stat https://***@host/web",
		fmt.Sprintf("%q is wrong", address): `"https://***@host/web" is wrong`,
		filepath.Join("/home", address):     "/home/https:/***@host/web",
		"s3://key:two@second is down":       "s3://***@second is down",
		"ssh://git@host/web, or ann@host":   "ssh://git@host/web, or ann@host",
	} {
		require.Equal(t, want, HideLogins(message, inputs))
	}
}
