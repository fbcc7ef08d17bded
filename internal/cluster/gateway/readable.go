package gateway

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

// listReadable lists the caller's repositories. The cursor is only a place in that list, so it carries no rights.
func (b *browser) listReadable(c *call) error {
	p := c.params()
	limit, owner := cmp.Or(p.number("limit"), limits.RepoPage), p.Get("owner")
	if p.err != nil {
		return p.err
	}
	req := &wire.ListReadableRequest{Credentials: c.who.Credentials(), Owner: owner, Prefix: p.Get("prefix"), Limit: uint32(limit)}
	err := b.parsePlace(p.Get("cursor"), req)
	if err != nil || limit < 0 || limit > limits.RepoPage {
		return api.Errorf(api.CodeInvalidRequest, "Leave both out for the first page.",
			"limit must be between 1 and %d, and cursor that of the page before", limits.RepoPage)
	}
	if owner != "" && (strings.Contains(owner, "/") || limits.CheckRepoName(owner+"/r") != nil) {
		return api.Errorf(api.CodeInvalidRequest, "Give the first part of a repository's name, as acme for acme/api.", "%.80q is not an owner", owner)
	}
	if err := limits.CheckName("prefix", req.Prefix); err != nil && req.Prefix != "" {
		return err
	}
	ctx, cancel := c.briefly()
	defer cancel()
	page, err := b.cfg.Catalog.ListReadable(ctx, req)
	if err != nil {
		return err
	}
	c.catalogWork = time.Duration(page.WorkUs) * time.Microsecond
	c.trail.found(len(page.Repos))
	return c.answer(api.RepoList{Repos: describeAll(page, c.who.Credentials()), Cursor: b.formatPlace(page)})
}

// placePurpose keeps the signature of a list's cursor from passing for any other.
const placePurpose = "list of repositories\n"

// formatPlace returns the cursor that follows a page: its last name, and the epoch of that name.
// It is signed, since the time of a list from a made-up name would tell which hidden names follow that.
func (b *browser) formatPlace(page *wire.ListReadableResponse) string {
	if len(page.Last) == 0 {
		return ""
	}
	place := fmt.Sprintf("%s.%d", base64.RawURLEncoding.EncodeToString(page.Last), page.NamesAt)
	return base64.RawURLEncoding.EncodeToString(b.cfg.Signer.Sign(placePurpose+place)) + "." + place
}

func (b *browser) parsePlace(cursor string, req *wire.ListReadableRequest) error {
	if cursor == "" {
		return nil
	}
	encoded, place, _ := strings.Cut(cursor, ".")
	signature, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || !b.cfg.Signer.Signed(placePurpose+place, signature) {
		return errors.New("this cluster didn't give that cursor")
	}
	name, epoch, _ := strings.Cut(place, ".")
	var badName, badEpoch error
	req.After, badName = base64.RawURLEncoding.DecodeString(name)
	req.NamesAt, badEpoch = strconv.ParseUint(epoch, 10, 64)
	return errors.Join(badName, badEpoch)
}
