package mirror

import (
	"cmp"
	"slices"
	"strings"
)

// A list may have a URL of a repository that a mirrored organisation has too. The listing then speaks for both.

// sshKey has no port, since that of ssh is never the web's, and a host behind a proxy may not know it.
func sshKey(host, path string) string { return strings.ToLower("ssh " + host + "/" + path) }

// listings has what organisations list, by each way to reach it.
type listings map[string]*listing

func listingsOf(targets []target) listings {
	all := listings{}
	for _, t := range targets {
		if t.listed == nil {
			continue
		}
		keys := []string{strings.ToLower(t.remote.key()), sshKey(t.remote.host, t.listed.Path)}
		if ssh, err := parseRemote(t.listed.SSHURL); err == nil {
			keys = append(keys, strings.ToLower(ssh.key()), sshKey(ssh.host, ssh.path))
		}
		for _, key := range keys {
			all[key] = cmp.Or(all[key], t.listed)
		}
	}
	return all
}

// of returns the listing of a remote, or nil.
func (all listings) of(r remote) *listing {
	exact := all[strings.ToLower(r.key())]
	if exact == nil && r.isSSH() {
		return all[sshKey(r.host, r.path)]
	}
	return exact
}

// shareListings makes what an organisation's listing says of a repository count for every URL of it.
func shareListings(targets []target) {
	all := listingsOf(targets)
	for i, t := range targets {
		if t.listed == nil && t.remote.host != "" {
			targets[i].alsoListed = all.of(t.remote)
		}
	}
}

// noteSSHFolders adds to sshFolders from an organisation's listing. The web's host counts even if that is empty.
func (s *source) noteSSHFolders(listed []target) {
	if s.sshFolders == nil {
		s.sshFolders = map[string]bool{}
	}
	s.sshFolders[sshKey(s.anyRemote().host, s.org.Folder())] = true
	for _, t := range listed {
		if ssh, err := parseRemote(t.listed.SSHURL); err == nil {
			above := strings.TrimSuffix(ssh.path, t.listed.Path)
			s.sshFolders[sshKey(ssh.host, above+s.org.Folder())] = true
		}
	}
}

// wouldList reports whether the source is an organisation under whose path a remote lies, and whose newest listing is whole.
func (s *source) wouldList(r remote) bool {
	if s.err != nil || s.unlisted != nil {
		return false
	}
	for folder := range s.sshFolders {
		if r.isSSH() && strings.HasPrefix(sshKey(r.host, r.path), folder) {
			return true
		}
	}
	return s.covers(r.key())
}

// hostsWord returns whether an organisation's newest listing calls a target private, if it speaks of it.
// An ssh URL that it would list, and doesn't, counts as private.
func (m *Mirror) hostsWord(t target) (isPrivate, hasSaid bool) {
	switch {
	case t.listed != nil:
		return t.listed.Private, !t.isOld
	case t.remote.host == "" || !slices.ContainsFunc(m.sources, func(s *source) bool { return s.wouldList(t.remote) }):
		return false, false
	case t.alsoListed != nil:
		return t.alsoListed.Private, true
	}
	return true, t.remote.isSSH()
}
