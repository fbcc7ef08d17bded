package gitpush

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
)

// ErrTurnedPrivate says that a repository has just been made private, so that its push must begin again.
var ErrTurnedPrivate = errors.New("its origin now refuses strangers")

// shortSSH is git's short form for ssh.
var shortSSH = regexp.MustCompile(`^([\w.@-]+):/?([^/].*)$`)

// identifier is shared, so that a host which has no ids to give is seldom asked.
var identifier forge.Identifier

// originHost is what an inquiry learns from the host of a clone's origin, beyond git: whether strangers can fetch the origin, and its id.
type originHost struct {
	inquiry *Inquiry
	// stored is the server's, and now has what has been learnt since.
	stored, now api.CloneOrigin
	// publishes says that the repository is being published, so that its origin may be closed.
	publishes bool
	// isClosed and isOpen say that a stranger has been refused, or been shown the listing. silence is why one had no answer.
	hasAnswer, isClosed, isOpen bool
	silence                     error
	// doubt says why the origin can't vouch for a commit, since it may have closed.
	doubt error
	// idErr is the answer of checkID, once hasCheckedID is set.
	hasCheckedID bool
	idErr        error
}

func newOriginHost(q *Inquiry, publishes bool) originHost {
	h := originHost{inquiry: q, stored: q.repo.CloneOrigin, now: q.repo.CloneOrigin}
	// A repository that was made public while nothing vouched for its commit is published by this inquiry.
	h.publishes = publishes || q.repo.Public && h.stored.Unasked && q.repo.Evidence == api.EvidenceNone
	h.isClosed = h.stored.Closed && !h.stored.Unasked && !h.publishes
	return h
}

// news returns what the server has yet to record, or nil.
func (h *originHost) news() *api.CloneOrigin {
	if h.now == h.stored && (!h.publishes || !h.hasAnswer) { // To publish a repository changes its record.
		return nil
	}
	return &h.now
}

// webURL returns the origin's URL without a login, by https for ssh. It is nil for a folder.
func (h *originHost) webURL() (_ *url.URL, isSSH bool) {
	u, err := url.Parse(shortSSH.ReplaceAllString(h.inquiry.origin.URL, "ssh://$1/$2"))
	if err != nil || u.Host == "" || u.Scheme == "file" {
		return nil, false
	}
	if strings.Contains(u.Scheme, "ssh") {
		return &url.URL{Scheme: "https", Host: strings.TrimSuffix(u.Host, ":"+u.Port()), Path: u.Path}, true
	}
	u.User = nil
	return u, false
}

// askAsStranger follows a listing, whose failure it is given. For a public repository it leaves in the listing only what anyone
// can fetch, unless the origin was closed already when that was published. If the origin has closed since, the repository turns private.
func (h *originHost) askAsStranger(ctx context.Context, listErr error) error {
	q := h.inquiry
	address, isSSH := h.webURL()
	if !h.publishes && !q.repo.Public || h.isClosed || listErr != nil && (address == nil || isSSH) {
		return listErr
	}
	access := forge.Anyone
	if address != nil && h.silence == nil {
		_ = q.origin.call(ctx, listWithin, func(ctx context.Context) error { // It would leave the cause out.
			access, h.silence = h.tryAccess(ctx, address.String(), listErr == nil)
			return nil
		})
	}
	if h.silence != nil {
		h.doubt = h.bearSilence(isSSH)
		return cmp.Or(ctx.Err(), listErr, h.doubt)
	}
	if listErr != nil && access != forge.Login {
		return listErr // A proxy may answer for a host that is down.
	}
	wasOpen := h.hasAnswer || !h.publishes && !h.stored.Closed
	h.hasAnswer, h.isClosed, h.isOpen = true, access != forge.Anyone, address != nil && access == forge.Anyone
	switch {
	case h.isClosed && h.wasClosed():
		return errStaysClosed(q.repo.Name)
	case h.isClosed && wasOpen:
		return h.turnPrivate(ctx)
	}
	h.now.Closed, h.now.Unasked = h.isClosed, h.isClosed && h.publishes
	return listErr
}

// bearSilence returns nil if the origin may vouch for the followed branch, though a stranger has had no answer.
// Many ssh hosts have no web server, so that holds for one that hasn't answered since the repository was published.
func (h *originHost) bearSilence(isSSH bool) error {
	_, hasAnswered := errors.AsType[*forge.Refusal](h.silence)
	switch q := h.inquiry; {
	case h.stored.Closed && q.repo.Public:
		return nil
	case !isSSH, hasAnswered:
		return errOriginAway
	case h.wasClosed(), h.isOpen, !h.publishes && !h.stored.Unasked:
		return errWebAway
	}
	h.now.Closed, h.now.Unasked = false, true
	return nil
}

// turnPrivate is for an origin that has closed since the repository was published, or meanwhile.
func (h *originHost) turnPrivate(ctx context.Context) error {
	q := h.inquiry
	if !q.repo.Public {
		h.doubt = errOriginAway
		return h.doubt
	}
	h.now.Closed, h.now.Unasked = true, false
	if _, err := sendCheck(ctx, q.client, q.repo.Name, api.SourceCheck{CloneOrigin: &h.now}); err != nil {
		return err
	}
	return ErrTurnedPrivate
}

// wasClosed reports a repository that is about to be published again, and whose origin was last found closed.
// The word of an earlier try to publish it doesn't count.
func (h *originHost) wasClosed() bool {
	return !h.inquiry.repo.Public && h.stored.Closed && !h.stored.Unasked
}

// errStaysClosed answers --public, which may be a job's standing flag, and so no one's decision.
func errStaysClosed(name string) error {
	hint := "If it should be public all the same, run 'spur repo set --public " + name + "'."
	return staysClosedError{api.Errorf(api.CodeOtherSource, hint, "%s is private, since %v", name, ErrTurnedPrivate)}
}

type staysClosedError struct{ error }

func (e staysClosedError) Unwrap() error { return e.error }

// tryAccess counts an origin as closed if it hides the followed branch from strangers. Any other ref that it hides leaves the listing.
func (h *originHost) tryAccess(ctx context.Context, address string, isListed bool) (forge.Access, error) {
	q := h.inquiry
	access, err := forge.TryAccess(ctx, address)
	if access != forge.Anyone || !isListed || q.followed == "" {
		return access, err
	}
	shown, access, err := forge.OpenRefs(ctx, address, q.followed, []string{api.BranchPrefix, api.TagPrefix})
	if access != forge.Anyone || shown[q.followed] == "" {
		return forge.Login, err
	}
	maps.DeleteFunc(shown, func(name, _ string) bool { return q.origin.listing.Commits[name] == "" })
	q.origin.listing.Commits = shown
	return forge.Anyone, nil
}

// confirm comes before the origin vouches for a commit of one of its refs.
func (h *originHost) confirm(ctx context.Context, name string) error {
	if err := h.whyMayHide(name); err != nil {
		return err
	}
	return h.checkID(ctx)
}

// whyMayHide returns nil unless a stranger's answer is missing, and might have left a ref out.
func (h *originHost) whyMayHide(name string) error {
	if h.silence != nil && !h.now.Closed && name != h.inquiry.followed && !forge.IsNoServer(h.silence) {
		return cmp.Or(h.doubt, errWebAway)
	}
	return h.doubt
}

// checkID fails unless the host gives the id that is stored, if one is.
// What anyone can fetch needs none, since it is no one's secret.
func (h *originHost) checkID(ctx context.Context) error {
	if !h.hasCheckedID {
		h.hasCheckedID, h.idErr = true, h.askID(ctx)
	}
	return h.idErr
}

// learnID asks for an id while none is stored, though no commit waits for it. The next new commit may already be a fork's.
func (h *originHost) learnID(ctx context.Context) {
	if !strings.HasPrefix(h.stored.ID, h.inquiry.note) {
		_ = h.checkID(ctx) // With no id to compare, it fails only with the context.
	}
}

func (h *originHost) askID(ctx context.Context) error {
	q := h.inquiry
	address, isSSH := h.webURL()
	// The note ties an id to the URL for which it was stored.
	hasStored := strings.HasPrefix(h.stored.ID, q.note)
	if address == nil || isSSH || forge.SiteOf(address.String()) == "" || h.isOpen && hasStored {
		return nil // Only http and https have an id to give.
	}
	var found forge.Repo
	failure := q.origin.call(ctx, fetchWithin, func(ctx context.Context) (err error) {
		found, err = identifier.Identify(ctx, forge.Question{
			URL: address.String(), IsAwaited: hasStored, IsDirect: func() bool { return true },
			Transport: q.origin.TransportFor,
			Logins:    []func(context.Context, string) string{func(ctx context.Context, _ string) string { return q.origin.Login(ctx) }},
		})
		return err
	})
	id := q.note + hashOf(fmt.Sprint(found.ID, found.Created))
	switch {
	case failure == nil && !hasStored:
		h.now.ID = id
		return nil
	case !hasStored, failure == nil && id == h.stored.ID:
		return ctx.Err()
	}
	if access, _ := forge.TryAccess(ctx, address.String()); access == forge.Anyone {
		return nil
	}
	return cmp.Or(failure, errOtherOrigin)
}
