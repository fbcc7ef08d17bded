package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func pushToken(name string) Sender { return Sender{Owners: Owners{"o"}, TokenHash: []byte(name)} }

func keyed(header api.PushHeader, key string) api.PushHeader {
	header.Key = key
	return header
}

func (c *cluster) pushAs(sender Sender, header api.PushHeader, lines ...api.PushLine) string {
	_, err := c.Push(c.t.Context(), sender, body(header, lines...), "", false)
	return outcome(err)
}

func TestAPushTokenConfirmsNotEvenItsFirstGuess(t *testing.T) {
	ci := pushToken("ci")
	for name, test := range map[string]struct {
		pusher          Sender
		key, guessedKey string
	}{
		"the admin pushed":              {},
		"the admin pushed with its key": {key: "k", guessedKey: "k"},
		"another token pushed":          {pusher: pushToken("other")},
		"another pushed with its key":   {pusher: pushToken("other"), key: "k", guessedKey: "k"},
		"it gives no key":               {pusher: ci, key: "k"},
		"it gives another key":          {pusher: ci, key: "k", guessedKey: "l"},
	} {
		c := newCluster(t)
		require.Equal(t, "ok", c.pushAs(test.pusher, keyed(full("c1"), test.key), inline("pin", "4711")), name)
		for _, guess := range []string{"4711", "4712"} {
			require.Equal(t, api.CodeBaseMismatch, c.pushAs(ci, keyed(full("c1"), test.guessedKey), inline("pin", guess)), name)
		}
		require.Equal(t, "ok", c.push(full("c1"), inline("pin", "4711")), "%s: the admin repeats any push", name)
	}
}

func TestAPushTokenRepeatsItsOwnPush(t *testing.T) {
	ci := pushToken("ci")
	for _, key := range []string{"k", ""} {
		c := newCluster(t)
		require.Equal(t, "ok", c.pushAs(ci, keyed(full("c1"), key), inline("a", "1")))
		require.Equal(t, "ok", c.pushAs(ci, keyed(full("c1"), "k"), inline("a", "1")))
		require.Equal(t, api.CodeInvalidRequest, c.pushAs(ci, keyed(full("c1"), "k"), inline("a", "2")))
		require.Len(t, c.accepts, 1)
	}
}

func TestAPushOfItsOwnGivesATokenNoGuessAtTheOtherFiles(t *testing.T) {
	ci := pushToken("ci")
	for _, isDamaged := range []bool{false, true} {
		var outcomes []string
		for _, guess := range []string{"4711", "4712"} {
			c := newCluster(t)
			c.must(full("c1"), inline("pin", "4711"))
			require.Equal(t, "ok", c.pushAs(ci, change("c1", "c2"), inline("own", "1")))
			if isDamaged {
				cfg := c.cfg
				cfg.Catalog = &damagedCluster{cluster: c}
				c.Ingester = New(cfg)
			}
			outcomes = append(outcomes, c.pushAs(ci, full("c2"), inline("own", "1"), inline("pin", guess)))
		}
		want := map[bool]string{false: api.CodeBaseMismatch, true: "ok"}[isDamaged]
		require.Equal(t, []string{want, want}, outcomes)
	}
}

// The catalog takes a push that was overtaken for a repeat if the digests are equal.
func TestOneTokensPushNeverPassesForAnothersThatOvertookIt(t *testing.T) {
	digests := map[string]bool{}
	for _, push := range []struct {
		sender Sender
		key    string
	}{{}, {sender: pushToken("ci")}, {pushToken("ci"), "k"}, {pushToken("other"), "k"}} {
		c := newCluster(t)
		require.Equal(t, "ok", c.pushAs(push.sender, keyed(full("c1"), push.key), inline("pin", "4711")))
		digests[string(c.accepts[0].Commit.Digest)] = true
	}
	require.Len(t, digests, 4)
}
