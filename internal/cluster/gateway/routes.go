package gateway

// audience says who may call a route.
type audience int

const (
	// open routes look at no credentials.
	open audience = iota
	// visitors are everyone, even where a sign-in is required.
	visitors
	// readers are all who may search. The catalog then decides what each may see.
	readers
	// adminReader is the admin, by token or by cookie.
	adminReader
	// adminToken is the admin by token alone, so that no other site can make a browser write.
	adminToken
	// pushers are the admin by token, and tokens that can only push. The handler holds those to their owners.
	pushers
)

type route struct {
	pattern string
	who     audience
	load    load
	handle  func(*call) error
}

// routes returns the API. A test holds api/openapi.yaml to it.
func (s *Server) routes() []route {
	return []route{
		{"GET /api/v1/search", readers, inSteps, s.search},
		{"POST /api/v1/search", readers, inSteps, s.search},
		{"GET /api/v1/export", readers, inSteps, s.export},
		{"POST /api/v1/export", readers, inSteps, s.export},
		{"GET /api/v1/count", readers, inSteps, s.count},
		{"POST /api/v1/count", readers, inSteps, s.count},
		{"GET /api/v1/file", readers, inSteps, s.browser.file},
		{"GET /api/v1/tree", readers, inSteps, s.browser.folder},
		{"GET /api/v1/outline", readers, inSteps, s.browser.outline},
		{"GET /api/v1/definitions", readers, inSteps, s.browser.definitions},

		{"GET /api/v1/watches", readers, listing, s.watcher.onlySignedIn(s.watcher.listWatches)},
		{"POST /api/v1/watches", readers, brief, s.watcher.onlySignedIn(s.watcher.addWatch)},
		{"DELETE /api/v1/watches/{id}", readers, brief, s.watcher.onlySignedIn(s.watcher.deleteWatch)},
		{"GET /api/v1/watches/{id}/events", readers, brief, s.watcher.onlySignedIn(s.watcher.watchEvents)},
		{"GET /api/v1/watches/{id}/feed", open, brief, s.watcher.watchFeed},

		{"POST /api/v1/push", pushers, streamed, s.push},
		{"POST /api/v1/blobs/missing", pushers, brief, s.missingBlobs},

		{"GET /api/v1/readable", readers, listing, s.browser.listReadable},
		{"GET /api/v1/repos", adminReader, listing, s.listRepos},
		{"GET /api/v1/repos/{name...}", readers, brief, s.browser.getRepo},
		{"PUT /api/v1/repos/{name...}", pushers, brief, s.putRepo},
		{"PATCH /api/v1/repos/{name...}", pushers, brief, s.patchRepo},
		{"DELETE /api/v1/repos/{name...}", pushers, brief, s.deleteRepo},
		{"GET /api/v1/refs", readers, listing, s.browser.listRefs},
		{"GET /api/v1/former-names", pushers, listing, s.listFormerNames},
		{"GET /api/v1/syncs", adminReader, listing, s.listSyncs},
		{"PUT /api/v1/syncs/{name...}", adminToken, brief, s.putSync},
		{"DELETE /api/v1/syncs/{name...}", adminToken, brief, s.retireSync},
		{"PUT /api/v1/waits/{name...}", pushers, brief, s.putWait},
		{"GET /api/v1/permissions", adminReader, brief, s.getPermissions},
		{"DELETE /api/v1/permissions", adminToken, brief, s.resetPermissions},
		{"DELETE /api/v1/permissions/shares/{name}", adminToken, brief, s.endShare},
		{"POST /api/v1/permissions/begin", adminToken, brief, s.beginPass},
		{"POST /api/v1/permissions/finish", adminToken, brief, s.finishPass},
		{"GET /api/v1/teams", adminReader, listing, s.listTeams},
		{"GET /api/v1/teams/{name...}", adminReader, wholeTeam, s.getTeam},
		{"PUT /api/v1/teams/{name...}", adminToken, brief, s.putTeam},
		{"PATCH /api/v1/teams/{name...}", adminToken, brief, s.patchTeam},
		{"GET /api/v1/tokens", adminReader, listing, s.accounts.listTokens},
		{"POST /api/v1/tokens", adminToken, brief, s.accounts.createToken},
		{"DELETE /api/v1/tokens", adminToken, brief, s.accounts.revokeTokens},
		{"GET /api/v1/me/tokens", readers, listing, s.accounts.listOwnTokens},
		{"POST /api/v1/me/tokens", readers, brief, s.accounts.createOwnToken},
		{endOwnToken, readers, brief, s.accounts.revokeOwnToken},
		{"POST /api/v1/consent", readers, brief, s.accounts.consent},

		{"GET /api/v1/session", visitors, brief, s.accounts.getSession},
		{"POST /api/v1/session", open, brief, s.accounts.signIn},
		{"POST /api/v1/session/start", open, brief, s.accounts.startSignIn},
		{"DELETE /api/v1/session", open, brief, s.accounts.signOut},

		{"GET /api/v1/status", adminReader, brief, s.status},
		{"PATCH /api/v1/cluster", adminToken, brief, s.resize},
		{"POST /api/v1/cluster/weights", adminToken, brief, s.weigh},
		{"PUT /api/v1/cluster/hold", adminToken, brief, s.holdMoves},
		{"POST /api/v1/machines/{name}/drain", adminToken, brief, s.drainMachine},
		{"POST /api/v1/upgrade/finish", adminToken, brief, s.finishUpgrade},
		{"POST /api/v1/etcd/move", adminToken, brief, s.moveEtcd},
		{"POST /api/v1/verify", adminToken, brief, s.verify},
		{"GET /healthz", open, probe, s.healthz},
		{"GET /readyz", open, probe, s.readyz},
	}
}
