package gateway

import (
	"encoding/base64"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

func TestAListGoesOnOnlyFromAPlaceThatTheClusterGave(t *testing.T) {
	gateway := func(secret string) *browser { return &browser{cfg: &Config{Signer: rpc.NewSigner(secret)}} }
	cursor := gateway("ours").formatPlace(&wire.ListReadableResponse{Last: []byte("acme/api"), NamesAt: 7})
	req := &wire.ListReadableRequest{}
	require.NoError(t, gateway("ours").parsePlace(cursor, req))
	require.Equal(t, "acme/api", string(req.After))
	require.EqualValues(t, 7, req.NamesAt)

	signature, _, _ := strings.Cut(cursor, ".")
	guess := base64.RawURLEncoding.EncodeToString([]byte("acme/me")) + ".7"
	require.Error(t, gateway("ours").parsePlace(guess, req))
	require.Error(t, gateway("ours").parsePlace(signature+"."+guess, req))
	require.Error(t, gateway("another").parsePlace(cursor, req))
}
