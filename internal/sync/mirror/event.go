package mirror

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/sync/forge"
)

// event says that something happened to a repository, or to a group of them.
type event struct {
	// port is empty if it is the usual one. prefix is where the host's paths begin, if it isn't served at its root.
	host, port, prefix string
	// path is the repository's, and from what that was before a rename.
	path, from string
	// id is the host's own, if it gives one.
	id string
	// group says that path and from are those of a group, with all the repositories under it.
	group bool

	created, deleted bool
	// retired says that GitLab has set it aside, to delete it some days later.
	retired bool
	// private is nil if the event doesn't say. privatized says that this change is what the event is about.
	private    *bool
	privatized bool
}

// payload has the fields of every host's events.
type payload struct {
	// GitHub, Gitea and Bitbucket.
	Action       string                 `json:"action"`
	Repository   repository             `json:"repository"`
	Organization struct{ Login string } `json:"organization"`
	Changes      struct {
		Repository struct{ Name struct{ From string } }
		Owner      struct {
			From struct{ User, Organization struct{ Login string } }
		}
		FullName struct{ Old string } `json:"full_name"`
	} `json:"changes"`
	// Bitbucket Data Center's repo:modified.
	Old, New repository

	// GitLab, whose system hooks have the project's fields at the top.
	EventName   string      `json:"event_name"`
	ProjectID   json.Number `json:"project_id"`
	Path        string      `json:"path_with_namespace"`
	OldPath     string      `json:"old_path_with_namespace"`
	Visibility  string      `json:"project_visibility"`
	GroupID     json.Number `json:"group_id"`
	GroupPath   string      `json:"full_path"`
	OldFullPath string      `json:"old_full_path"`
	Username    string      `json:"username"`
	OldUsername string      `json:"old_username"`
	Project     struct {
		ID              json.Number `json:"id"`
		Path            string      `json:"path_with_namespace"`
		WebURL          string      `json:"web_url"`
		VisibilityLevel *int        `json:"visibility_level"`
	} `json:"project"`

	// Azure DevOps.
	EventType string        `json:"eventType"`
	Resource  azureResource `json:"resource"`

	// Gerrit.
	ProjectName string `json:"projectName"`
	RefUpdate   struct{ Project, RefName string }
}

// gerritProject returns the project whose branches or tags may have changed, or "". Every comment on a change updates a ref too.
func (p *payload) gerritProject() string {
	if strings.HasPrefix(p.RefUpdate.RefName, "refs/changes/") {
		return ""
	}
	return cmp.Or(p.RefUpdate.Project, p.ProjectName)
}

type repository struct {
	// GitHub and Gitea.
	ID       json.Number `json:"id"`
	NodeID   string      `json:"node_id"`
	FullName string      `json:"full_name"`
	HTMLURL  string      `json:"html_url"`
	Private  *bool       `json:"private"`
	Internal bool        `json:"internal"`
	// Gitea hides a repository that isn't private if its owner isn't public.
	Owner struct{ Visibility string }
	// Bitbucket Cloud.
	UUID      string `json:"uuid"`
	IsPrivate *bool  `json:"is_private"`
	Links     struct{ HTML struct{ Href string } }
	// Bitbucket Data Center.
	Slug    string `json:"slug"`
	Public  *bool  `json:"public"`
	Project struct {
		Key    string
		Public bool
	}
}

func (r repository) path() string {
	if r.FullName == "" && r.Slug != "" {
		return r.Project.Key + "/" + r.Slug
	}
	return r.FullName
}

// gitLabPublic is the visibility_level of a project that anyone may read.
const gitLabPublic = 20

// noteSetAside finds the suffix that GitLab gives a project or group that it is going to delete, and takes it off the path.
// People use such names too. GitLab's ends in the id, and comes only with the rename that adds it, or with the deletion.
func (e *event) noteSetAside(id string) {
	for _, mark := range []string{"-deletion_scheduled-", "-deleted-"} {
		original, isMarked := strings.CutSuffix(e.path, mark+id)
		if id != "" && isMarked && (e.deleted || original == e.from) {
			e.path, e.retired = original, !e.deleted
			return
		}
	}
}

func parseEvent(header http.Header, body []byte) (event, error) {
	var p payload
	// Hosts use some of the same names for other things, which are passed over.
	err := json.Unmarshal(body, &p)
	if _, otherType := errors.AsType[*json.UnmarshalTypeError](err); err != nil && !otherType {
		return event{}, err
	}
	if strings.HasPrefix(p.EventType, "git.") {
		return p.Resource.event(p.EventType), nil
	}
	if p.Repository.path() == "" && p.New.path() != "" {
		p.Repository = p.New
	}
	e := event{
		path: cmp.Or(p.Repository.path(), p.Project.Path, p.Path, p.gerritProject()),
		id:   cmp.Or(p.Repository.UUID, p.Repository.ID.String(), p.Project.ID.String(), p.ProjectID.String()),
	}
	e.from, e.private = p.oldPath(), p.private()
	kind := cmp.Or(header.Get("X-GitHub-Event"), header.Get("X-Gitea-Event"))
	switch cmp.Or(p.EventName, header.Get("X-Event-Key"), kind+" "+p.Action) {
	case "repository created", "project_create", "repo:created":
		e.created = true
	case "repository deleted", "project_destroy", "repo:deleted":
		e.deleted = true
	case "repository privatized":
		e.private, e.privatized = new(true), true
	case "group_rename":
		e = event{group: true, path: p.GroupPath, from: p.OldFullPath}
	case "user_rename":
		e = event{group: true, path: p.Username, from: p.OldUsername}
	case "group_destroy":
		e = event{group: true, path: p.GroupPath, deleted: true}
	}
	e.noteSite(cmp.Or(p.Repository.HTMLURL, p.Repository.Links.HTML.Href, p.Project.WebURL, header.Get("X-Gitlab-Instance")))
	if header.Get("X-Gitlab-Token") != "" {
		e.noteSetAside(cmp.Or(e.id, p.GroupID.String()))
	}
	return e, nil
}

// noteSite takes the host from the address of the repository's page, or of the host itself.
func (e *event) noteSite(address string) {
	u, err := url.Parse(address)
	if err != nil {
		return
	}
	e.host = strings.ToLower(u.Hostname())
	if u.Port() != usualPorts[u.Scheme] {
		e.port = u.Port()
	}
	e.prefix = strings.Trim(strings.TrimSuffix(strings.ToLower(u.Path), strings.ToLower(e.path)), "/")
}

// The events that may change who can read: GitHub's and Gitea's by their kind, and GitLab's by the start of their name.
var (
	accessEvents = []string{"member", "membership", "organization", "team", "team_add", "repository", "public", "installation", "installation_repositories"}
	gitLabAccess = regexp.MustCompile(`^(user|project|group|subgroup)_`)
)

// mayChangeAccess reports an event that is worth a pass of permissions. What it says of them is never used.
func mayChangeAccess(header http.Header, body []byte) bool {
	var p payload
	_ = json.Unmarshal(body, &p) // parseEvent has judged it.
	return slices.Contains(accessEvents, cmp.Or(header.Get("X-GitHub-Event"), header.Get("X-Gitea-Event"))) || gitLabAccess.MatchString(p.EventName)
}

// withdrawnBy returns the part of the host to read again after an event that may have taken a right away, or else zero.
func withdrawnBy(header http.Header, body []byte) forge.Change {
	var p payload
	_ = json.Unmarshal(body, &p) // parseEvent has judged it.
	id := func(text json.Number) int64 {
		number, _ := text.Int64() // An event without one names nothing.
		return number
	}
	owner, _, _ := strings.Cut(p.Repository.FullName, "/")
	owner = strings.ToLower(cmp.Or(p.Organization.Login, owner))
	switch cmp.Or(p.EventName, header.Get("X-GitHub-Event")+" "+p.Action) {
	case "user_remove_from_team", "user_update_for_team":
		return forge.Change{Repo: id(p.ProjectID)}
	case "user_remove_from_group", "user_update_for_group":
		return forge.Change{Group: id(p.GroupID)}
	case "member removed":
		if p.Repository.NodeID != "" {
			return forge.Change{Owner: owner, Repo: id(p.Repository.ID), Node: p.Repository.NodeID}
		}
		return forge.Change{Owner: owner}
	case "membership removed":
		return forge.Change{Owner: owner, OnlyTeams: true}
	case "organization member_removed", "team deleted", "team edited", "team removed_from_repository", "repository privatized", "repository transferred":
		return forge.Change{Owner: owner}
	}
	return forge.Change{}
}

func (p *payload) oldPath() string {
	owner, name := path.Split(p.Repository.FullName)
	oldOwner := cmp.Or(p.Changes.Owner.From.Organization.Login, p.Changes.Owner.From.User.Login)
	oldName := p.Changes.Repository.Name.From
	if oldOwner != "" || oldName != "" {
		return path.Join(cmp.Or(oldOwner, owner), cmp.Or(oldName, name))
	}
	return cmp.Or(p.OldPath, p.Changes.FullName.Old, p.Old.path())
}

// private counts a repository that only signed-in users may read as private.
func (p *payload) private() *bool {
	switch {
	case p.Visibility != "":
		return new(p.Visibility != "public")
	case p.Project.VisibilityLevel != nil:
		return new(*p.Project.VisibilityLevel < gitLabPublic)
	case p.Repository.Internal, cmp.Or(p.Repository.Owner.Visibility, "public") != "public":
		return new(true)
	case p.Repository.Slug != "" && p.Repository.Public != nil:
		return new(!*p.Repository.Public && !p.Repository.Project.Public)
	}
	return cmp.Or(p.Repository.Private, p.Repository.IsPrivate)
}

// isAt reports whether a target has one of the event's paths, on whichever host.
func (e event) isAt(t target, at string) bool {
	if at == "" {
		return false
	}
	own, at := strings.ToLower(t.pathInEvents()), strings.ToLower(at)
	if e.group {
		own, at = own+"/", at+"/"
		return strings.HasPrefix(own, at) || strings.HasPrefix(own, path.Join(e.prefix, at)+"/")
	}
	if t.remote.host == "" {
		return strings.HasSuffix("/"+own, "/"+at)
	}
	// Bitbucket Data Center serves git under /scm, after a root that its events don't give.
	return own == at || own == path.Join(e.prefix, at) || strings.HasSuffix("/"+own, "/scm/"+at)
}

// mayConcern reports whether a target's path ends as the event's does. That is reason enough for a fetch.
func (e event) mayConcern(t target) bool {
	return strings.HasSuffix(strings.ToLower("/"+t.pathInEvents()), strings.ToLower("/"+e.path))
}

func (e event) hasID(known state) bool { return e.id != "" && e.id == known.News.ID }

// note adds to what is known about a target that has the event's path, its old path or its id.
// Ids and deletions count only from the target's own host.
func (e event) note(t target, known *state, now int64) {
	news, ownHost := &known.News, e.isFrom(t)
	isOfAnother := ownHost && e.id != "" && news.ID != "" && e.id != news.ID
	if isOfAnother && (e.deleted || e.retired) {
		return // It is about a repository that had the path before.
	}
	if e.privatized {
		known.Host.see(false, now) // It was open until now, whatever was known.
	}
	if e.private != nil {
		known.Host.see(*e.private, now)
	}
	if e.deleted || e.retired {
		news.Events++
	}
	isSetAside := news.Fate == setAside || news.Fate == retired
	switch {
	case (e.deleted || e.retired) && !ownHost, e.retired && isSetAside:
	case e.retired, e.deleted && isSetAside:
		news.Fate = setAside
	case e.deleted:
		news.Fate = deleted
	case !e.isAt(t, e.path):
		news.MovedTo = e.path
	default:
		e.noteAlive(t, known)
	}
	// An id that the cluster has stored stands, since the event may be late.
	hasStoredID := t.repo != nil && t.repo.Origin.HostID != ""
	if ownHost && e.id != "" && (!isOfAnother || !hasStoredID) {
		news.ID, news.Site = e.id, e.site()
	}
}

// noteAlive is for an event about a repository that is at the target's path.
func (e event) noteAlive(t target, known *state) {
	news := &known.News
	if !e.isFrom(t) {
		return
	}
	switch news.Fate {
	case setAside:
		news.Fate = deleted // The remote can now disprove it.
	case retired:
		news.Fate = ""
	}
	if e.hasID(*known) {
		news.MovedTo = ""
	}
}

func (e event) isFrom(t target) bool { return e.host != "" && e.host == t.remote.host }

// site tells apart the code hosts that share a name. Each gives out its own ids.
func (e event) site() string { return e.port + "/" + e.prefix }

// isFromSiteOf is isFrom for the very code host. An earlier event shows which that is better than the URL,
// which may lead round a proxy, or be for ssh.
func (e event) isFromSiteOf(t target) bool {
	if !e.isFrom(t) {
		return false
	}
	if site := t.record.get().News.Site; site != "" {
		return site == e.site()
	}
	isUnder := e.prefix == "" || strings.HasPrefix(strings.ToLower(t.remote.path), e.prefix+"/")
	return !t.remote.isHTTP() || (t.remote.port == e.port && isUnder)
}
