package checker

import (
	"net/http"
	"strings"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// pushOnly checks a push by the token that can only push, and only to the first owner.
func (j judge) pushOnly(w *write) {
	own := strings.HasPrefix(w.Name, j.owners()[0]+"/")
	switch c := j.commits[w.Push.Commit]; {
	case own && w.is(http.StatusForbidden):
		j.broke(RuleToken, "a push token is refused by its own owner's repository")
	case w.Ack == nil:
	case !own:
		j.broke(RuleToken, "a push token wrote to another owner's repository")
	// A full push repairs a damaged repository, whatever its files.
	case w.Guessed && (!w.Push.Full || !j.MayLoseData):
		j.broke(RuleToken, "a push token confirmed its guess at the files of %s", c.id)
	// A repeat of a push that has landed changes nothing, whatever it names.
	case c.sent == w.Start:
		sent := map[string]bool{contract.BlobID(""): true}
		for _, file := range w.Files {
			if file.Blob == "" {
				sent[contract.BlobID(file.Content)] = true
				continue
			}
			if !sent[file.Blob] {
				j.broke(RuleToken, "a push token put %s at %s without sending it", file.Blob, file.Path)
			}
		}
	}
}

// pusherReads checks that the token that can only push gets no code, not even public code.
func (j judge) pusherReads(r *read) {
	j.refusal("forbidden")
	if r.ok() {
		j.broke(RuleToken, "a push token read %.300s", r.answer())
	}
}
