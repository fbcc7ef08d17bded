package mirror

import (
	"cmp"
	"errors"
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
	if page, err := parseRemote(s.label); err == nil {
		s.sshFolders[sshKey(page.host, s.org.Path()+"/")] = true
	}
	for _, t := range listed {
		if ssh, err := parseRemote(t.listed.SSHURL); err == nil {
			above := strings.TrimSuffix(ssh.path, t.listed.Path)
			s.sshFolders[sshKey(ssh.host, above+s.org.Path()+"/")] = true
		}
	}
}

// wouldList reports whether the source is an organisation under whose path a remote lies, and whose newest listing is whole.
func (s *source) wouldList(r remote) bool {
	if s.err != nil {
		return false
	}
	for folder := range s.sshFolders {
		if r.isSSH() && strings.HasPrefix(sshKey(r.host, r.path), folder) {
			return true
		}
	}
	return s.covers(r.key())
}

// noteSharedListings saves the host's word on each URL that lies in a mirrored organisation. One that the listing lacks
// counts as private if it is reached by ssh, since nothing else can tell that it has closed.
func (m *Mirror) noteSharedListings(p *plan) error {
	var err error
	for _, t := range p.targets {
		if t.listed != nil || !slices.ContainsFunc(m.sources, func(s *source) bool { return s.wouldList(t.remote) }) {
			continue
		}
		if l := t.alsoListed; l != nil || t.remote.isSSH() {
			err = errors.Join(err, t.record.update(func(s *state) { s.Host.noteVisibility(l == nil || l.Private) }))
		}
	}
	return err
}
