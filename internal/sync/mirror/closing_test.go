package mirror_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestAWebhookThatSaysPrivateStopsAPushThatWouldPublish(t *testing.T) {
	w := newWorld(t)
	w.repo("o/secret", files{"a": "secret"})
	w.config.Sources, w.config.Public = []string{w.host.Path}, true
	m := w.open()
	w.spur.BeforeNextPush(func() {
		body := `{"action": "privatized", "repository": {"full_name": "o/secret", "private": true}}`
		assert.Equal(t, http.StatusOK, post(m, body, "X-Gitea-Event", "repository", "X-Gitea-Signature", sign(secret, body)))
		_, err := w.spur.Client.CreateRepo(t.Context(), "o/secret", api.RepoSettings{Public: true})
		assert.True(t, api.HasCode(err, api.CodeChanged), "nothing can create it as public any more")
	})
	require.NoError(t, m.Once())
	require.Equal(t, files{"a": "secret"}, w.spur.Files("o/secret"))
	require.False(t, w.isPublic("o/secret"))
}
