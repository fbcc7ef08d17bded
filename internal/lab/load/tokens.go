package load

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/spur-search/spur/internal/lab/corpus"
)

// setupConcurrency is how many tokens are asked for at once. A large cluster takes 0.1 s over each write.
const setupConcurrency = 2048

// signIn returns a token for each user of the corpus. They come from the host's TokenFile if that exists, and are otherwise saved there.
func (h *Host) signIn(ctx context.Context) ([]string, error) {
	saved, err := os.ReadFile(h.TokenFile)
	if !errors.Is(err, fs.ErrNotExist) {
		tokens := strings.Fields(string(saved))
		if err == nil && len(tokens) != h.Corpus.Users() {
			err = fmt.Errorf("%s has %d tokens, but the corpus has %d users", h.TokenFile, len(tokens), h.Corpus.Users())
		}
		return tokens, err
	}
	tokens := make([]string, h.Corpus.Users())
	err = Each(ctx, setupConcurrency, Range(len(tokens)), func(ctx context.Context, user int) (err error) {
		tokens[user], err = h.Token(ctx, corpus.UserName(user))
		return err
	})
	if err != nil || h.TokenFile == "" {
		return tokens, err
	}
	return tokens, renameio.WriteFile(h.TokenFile, []byte(strings.Join(tokens, "\n")), 0o600)
}
