package state

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// now stands for the newest epoch.
const now = math.MaxUint64

func repoKey(id uint32) key   { return in(tableRepo).id(id) }
func nameKey(name string) key { return in(tableName).text(strings.ToLower(name)) }

// ownerKey takes a name in lower case.
func ownerKey(owner string) key { return in(tableOwner).text(owner) }

// OwnerOf returns the first part of a repository's name, in lower case.
func OwnerOf(repo string) string {
	owner, _, _ := strings.Cut(strings.ToLower(repo), "/")
	return owner
}

// Repo returns a repository as it was at an epoch, or nil if it didn't exist. A row that has been replaced since lacks its readers.
func (v *View) Repo(id uint32, epoch uint64) *wire.Repo {
	return v.decodeRepo(v.at(repoKey(id), epoch))
}

func (v *View) decodeRepo(value []byte) *wire.Repo {
	if len(value) == 0 {
		return nil
	}
	repo := &wire.Repo{}
	v.decode(value, repo)
	return repo
}

// briefRepo is Repo without the readers, who may be thousands, and whom only the admin is shown.
func (v *View) briefRepo(id uint32, epoch uint64) *wire.Repo {
	return v.decodeBrief(v.at(repoKey(id), epoch))
}

var readersField = new(wire.Repo).ProtoReflect().Descriptor().Fields().ByName("readers").Number()

func (v *View) decodeBrief(value []byte) *wire.Repo { return v.decodeRepo(withoutReaders(value)) }

// withoutReaders takes an encoded Repo.
func withoutReaders(value []byte) []byte {
	brief := make([]byte, 0, min(len(value), 512))
	for rest := value; len(rest) > 0; {
		number, _, length := protowire.ConsumeField(rest)
		if length < 0 {
			return value // Decoding it reports the damage.
		}
		if number != readersField {
			brief = append(brief, rest[:length]...)
		}
		rest = rest[length:]
	}
	return brief
}

func (v *View) repoID(name string) uint32        { return readID(v.at(v.keyOfName(name), now)) }
func (v *View) repoNamed(name string) *wire.Repo { return v.Repo(v.repoID(name), now) }

// IDOfOwnerOf takes a repository's name. It returns 0 for a new owner.
func (v *View) IDOfOwnerOf(repo string) uint32 { return v.ownerID(OwnerOf(repo)) }

func (v *View) ownerID(owner string) uint32 {
	value, _ := v.bytes(ownerKey(strings.ToLower(owner)))
	return readID(value)
}

func (t *txn) putRepo(repo *wire.Repo) { t.setRepoRow(repo.Id, t.encode(repo)) }

func (t *txn) setRepoRow(id uint32, value []byte) {
	t.setVersion(repoKey(id), value)
	t.changes = append(t.changes, change{t.meta.Epoch, id})
}

// create names a new private repository. The caller saves it.
func (t *txn) create(name string) *wire.Repo {
	t.meta.LastRepo++
	t.meta.Repos++
	t.learnAbsent(repoKey(t.meta.LastRepo))
	t.setVersion(nameKey(name), idBytes(t.meta.LastRepo))
	return &wire.Repo{Id: t.meta.LastRepo, Name: name}
}

func (t *txn) setRepo(c *wire.SetRepo, required *wire.Precondition, result *wire.Result) *api.Error {
	repo, err := t.repoToSet(c, required)
	if err != nil {
		return err
	}
	if c.DropRefs && t.HasFormat(refFateFormat) {
		t.deleteRefs(repo, t.refs(repo.Id)...)
	}
	refs := t.refs(repo.Id)
	if addsReaders(repo, c) {
		t.beginEmbargoes(append(refs, repo), t.meta.Epoch) // At another epoch the same list may have stood for other people.
	}
	repo.Version = t.version()
	result.Version, result.Repo = repo.Version, repo.Id
	isGrant, isRemoval := awaitsPushes(repo, c), removesReaders(repo, c)
	if isGrant {
		result.PushNumber, result.Awaited = t.awaitedPush(repo.Id), t.awaitedAmong(refs)
	}
	// Clearing the source drops its links too, or the next one would keep them.
	if c.UnlinkOldSource && c.Source != nil && *c.Source == "" && repo.Source != "" {
		repo.WebUrl = ""
	}
	t.changeSettings(repo, c)
	t.changeWordsPostponing(c.PostponeRefilingUs, append(refs, repo), func() {
		t.setWord(repo, t.wordOf(repo))
		t.putRepo(repo)
		t.passOn(repo, refs)
	})
	refiled := []*wire.Repo{repo}
	if t.HasFormat(chainFormat) {
		refiled = append(refiled, refs...) // Theirs may end later.
	}
	for _, each := range refiled {
		if isGrant || !isRemoval && t.ranksAsBefore(each.Id) {
			result.Awaited = t.appendRefiling(result.Awaited, each.Id)
		}
	}
	return nil
}

// repoToSet returns the repository that a change is for, which it creates if need be, or why the change is refused.
func (t *txn) repoToSet(c *wire.SetRepo, required *wire.Precondition) (*wire.Repo, *api.Error) {
	repo := t.repoNamed(c.Name)
	if repo == nil && !c.Create {
		return nil, t.refuseAbsent(c.Name)
	}
	if err := checkPrecondition(required, c.Name, repo != nil, repo.GetVersion()); err != nil {
		return nil, err
	}
	if err := t.checkSaysFate(repo, c); err != nil && t.HasFormat(refFateFormat) {
		return nil, err
	}
	if c.NewName != nil {
		if holder := t.repoID(*c.NewName); holder != 0 && holder != repo.GetId() {
			return nil, api.Errorf(api.CodeInvalidRequest, "Rename or delete that repository first.", "the name %s is taken", *c.NewName)
		}
	}
	if err := t.checkRoom(repo, c); err != nil {
		return nil, err
	}
	if repo == nil {
		repo = t.create(c.Name)
	}
	return repo, nil
}

// changeSettings gives a repository those that a command has. The caller saves it.
func (t *txn) changeSettings(repo *wire.Repo, c *wire.SetRepo) {
	if c.NewName != nil {
		t.keepFormerName(repo, false)
		t.setVersion(nameKey(repo.Name), nil)
		t.setListed(repo.Name, access.Word(repo.Word), nil)
		repo.Name = *c.NewName
		t.setListed(repo.Name, access.Word(repo.Word), idBytes(repo.Id))
		t.setVersion(nameKey(repo.Name), idBytes(repo.Id))
	}
	if c.UnlinkOldSource {
		unlinkOldSource(repo, c)
	}
	if c.Source != nil {
		takeSource(repo, c)
	}
	assignSettings(repo, c)
	t.meta.LastChange = t.meta.Epoch
}

// assignSettings leaves the name and the source alone.
func assignSettings(repo *wire.Repo, c *wire.SetRepo) {
	if c.Readers != nil {
		repo.Readers = slices.Compact(slices.Sorted(slices.Values(c.Readers.Principals)))
	}
	assign(&repo.Public, c.Public)
	assign(&repo.Stars, c.Stars)
	assign(&repo.Fork, c.Fork)
	assign(&repo.Archived, c.Archived)
	assign(&repo.WebUrl, c.WebUrl)
}

func assign[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

func (t *txn) deleteRepo(c *wire.DeleteRepo, required *wire.Precondition) *api.Error {
	repo := t.repoNamed(c.Name)
	if repo == nil {
		return t.refuseAbsent(c.Name)
	}
	if err := checkPrecondition(required, c.Name, true, repo.Version); err != nil {
		return err
	}
	if repo.Parent != 0 {
		t.deleteRefs(t.briefRepo(repo.Parent, now), repo)
		return nil
	}
	t.deleteRefs(repo, t.refs(repo.Id)...)
	t.dropEarlierDeletions(repo)
	if !c.Forget {
		t.keepFormerName(repo, true)
	}
	t.leaveSync(repo.Id)
	t.changeWords([]*wire.Repo{repo}, func() { t.erase(repo, nameKey(repo.Name)) })
	t.meta.Repos--
	return nil
}

// erase ends a repository or a ref, whose name is at a key.
func (t *txn) erase(repo *wire.Repo, name key) {
	t.dropPending(repo)
	t.endDamage(repo.Id)
	t.releaseTree(repo.Id, repo.Indexed.GetTree())
	t.setWord(repo, 0)
	t.setVersion(name, nil)
	t.setRepoRow(repo.Id, nil)
}

// wordOf works out a repository's Word, taking a use of its reader list.
func (t *txn) wordOf(repo *wire.Repo) access.Word {
	if repo.Public {
		return t.publicWord(repo, repo.Id)
	}
	return access.Private(t.useList(t.useOwner(repo), repo.Readers)).With(repo.Fork, repo.Archived)
}

// publicWord is wordOf for a public repository, or with another id for one of its refs.
func (t *txn) publicWord(repo *wire.Repo, id uint32) access.Word {
	owner := t.useOwner(repo)
	word := access.Public(owner, repo.Stars)
	if t.awaitedPush(id) != 0 && !t.lacksListID() {
		word = access.Opening(t.useList(owner, openingReaders(id)))
	}
	return word.With(repo.Fork, repo.Archived)
}

// useOwner returns the id of a repository's owner, which gets one if it is new.
func (t *txn) useOwner(repo *wire.Repo) uint32 {
	ownerName := OwnerOf(repo.Name)
	owner := t.ownerID(ownerName)
	if owner == 0 {
		owner = t.newID(tableFreeOwner, &t.meta.LastOwner)
		t.set(ownerKey(ownerName), idBytes(owner))
	}
	return owner
}

// forgetOwner is called for each row that is buried. If that was an owner's last name, no kept
// epoch has a repository of that owner, and its row goes too. It gets a new id if it returns.
func (t *txn) forgetOwner(buried key) {
	if buried[0] != tableName {
		return
	}
	owner, _, _ := strings.Cut(string(buried[1:]), "/")
	if names := in(tableName).raw([]byte(owner + "/")); t.holdsOnly(names, names.end()) {
		if id := t.ownerID(owner); id != 0 {
			// A read that began before this entry may still use the id. It fails once the horizon has passed it.
			t.later(tableAtHorizon, choreSet, in(tableFreeOwner).id(id))
		}
		t.delete(ownerKey(owner))
	}
}

// letGoOfList ends the use that wordOf took of a Word's reader list, once the horizon has passed.
func (t *txn) letGoOfList(word access.Word) {
	if word.List() != 0 {
		t.later(tableAtHorizon, choreUnlist, listKey(word.List()))
	}
}

// setWord gives a repository a Word, and lets go of its old one's reader list.
func (t *txn) setWord(repo *wire.Repo, word access.Word) {
	old := access.Word(repo.Word)
	if repo.Parent == 0 || old.IsOpening() { // See wordOfRef.
		t.letGoOfList(old)
	}
	if word == old {
		return
	}
	repo.Word = uint32(word)
	t.moveAudience(repo, old, word)
	k := in(tableWord).id(repo.Id)
	if word == 0 {
		t.delete(k)
	} else {
		t.set(k, idBytes(repo.Word))
	}
	past := in(tablePastWord).epoch(t.meta.Epoch).id(uint32(len(t.update.Access)))
	t.set(past, key{}.id(repo.Id).id(uint32(old)))
	t.later(tableAtHorizon, choreDelete, past)
	t.update.Access = append(t.update.Access, &wire.AccessChange{Repo: repo.Id, Word: repo.Word})
}

func (s *State) loadAccess(r *rows, meta *wire.Meta) {
	s.table.Load(&wire.AccessPage{Epoch: meta.Epoch, Hash: shortHash(meta), Horizon: meta.SnapshotHorizon})
	s.table.LearnHashes(r.loadHashes(meta))
	// These loops are most of a restart, so they reuse their messages.
	words, owners := &wire.AccessPage{Words: []uint32{0}}, &wire.AccessPage{Owners: []uint32{0}}
	for k, value := range r.under(in(tableWord)) {
		words.First, words.Words[0] = readID(k), readID(value)
		s.table.Load(words)
	}
	list := &wire.ReaderList{}
	for k, value := range r.under(in(tableList)) {
		list.Principals = list.Principals[:0]
		r.check(list.UnmarshalVT(value))
		owners.First, owners.Owners[0] = readID(k), list.Owner
		s.table.Load(owners)
	}
	for k, value := range r.under(in(tablePastWord)) {
		past := &wire.PastWord{Until: binary.BigEndian.Uint64(k), Repo: readID(value), Word: readID(value[4:])}
		s.table.Load(&wire.AccessPage{History: []*wire.PastWord{past}})
	}
}
