package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestOnlyTheAdminsPushConfirmsASource(t *testing.T) {
	c := start(t)
	hook := as[api.Token](c, c.ok(root, "POST tokens", `{"user": "hook", "push": ["acme"]}`)).Token
	isConfirmedAfter := func(token, request, body string) bool {
		c.ok(token, request, body)
		return as[api.Repo](c, c.ok(root, "GET repos/acme/api", "")).SourceConfirmed
	}
	const push = `{"repo": "acme/api", "full": true, "files": 0, "source": "host/hr/pay", `
	require.False(t, isConfirmedAfter(hook, "POST push", push+`"commit": "1", "take_over": true}`))
	require.False(t, isConfirmedAfter(root, "POST push", push+`"commit": "2"}`))
	require.True(t, isConfirmedAfter(root, "POST push", push+`"commit": "3", "take_over": true}`))
	require.True(t, isConfirmedAfter(hook, "POST push", push+`"commit": "4"}`))
	require.False(t, isConfirmedAfter(hook, "PATCH repos/acme/api", `{"source": "host/hr/other"}`))
}
