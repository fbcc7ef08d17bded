package ingest

import "github.com/spur-search/spur/api"

// checkRepeat lets a push name the last acknowledged commit only if it would leave every file as it is.
func (p *push) checkRepeat(digest []byte) error {
	if p.sender.Owners != nil {
		return p.checkOwnRepeat(digest)
	}
	leavesFiles := p.adds+p.removes == 0
	showsTree := p.header.Full || p.base() == p.header.Commit
	switch {
	case leavesFiles && (showsTree || sameContents(p.last.Digest, digest)):
		return nil
	case leavesFiles:
		// Changes from an earlier commit can contradict the tree, but can't be shown to lead to it.
		return p.errOldBase()
	}
	return p.errOtherFiles()
}

// checkOwnRepeat is checkRepeat for a token that can only push. Its lines are compared with those that it sent before,
// and never with the tree, which may hold files from other pushers that it could then guess at.
func (p *push) checkOwnRepeat(digest []byte) error {
	switch {
	case p.changesNothing():
		return nil
	case isFull(p.last.Digest) != p.header.Full:
		return p.errNotItsPush()
	case sameContents(p.last.Digest, digest) && p.adds+p.removes == 0:
		return nil
	case p.header.Full:
		return p.errOtherFiles()
	}
	return p.errNotItsPush()
}

// changesNothing reports a push from a commit to itself of no lines, or of dates alone, which says nothing of that commit's files.
func (p *push) changesNothing() bool {
	return !p.header.Full && (p.header.Files == 0 || p.header.Dates != "") && p.base() == p.header.Commit
}

func (p *push) errOtherFiles() error {
	return api.Errorf(api.CodeInvalidRequest, "Give each new state of the tree its own commit.",
		"%s is at commit %q already, with other files", p.header.Repo, p.header.Commit)
}

func (p *push) errNotItsPush() error {
	return api.Errorf(api.CodeBaseMismatch, "There is nothing to send. Give any other files a commit of their own.",
		"%s is at commit %q already, and this token can repeat only its own push, with the same key and lines", p.header.Repo, p.header.Commit)
}
