package repos

import (
	"bytes"
	"iter"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// Key returns the key of the versioned row of a repository or a ref.
func Key(id uint32) rows.Key { return rows.In(rows.TableRepo).ID(id) }

// NameKey returns the key of the versioned row that has the id of a repository's name.
func NameKey(name string) rows.Key { return rows.In(rows.TableName).Text(strings.ToLower(name)) }

// At returns a repository as it was at an epoch, or nil if it didn't exist. A row that has been replaced since lacks its readers.
func (v *View) At(id uint32, epoch uint64) *wire.Repo {
	return v.decodeRepo(v.rows.ValueAt(Key(id), epoch))
}

func (v *View) decodeRepo(value []byte) *wire.Repo {
	if len(value) == 0 {
		return nil
	}
	repo := &wire.Repo{}
	v.rows.Decode(value, repo)
	return repo
}

// Brief is Repo without the readers, who may be thousands, and whom only the admin is shown.
func (v *View) Brief(id uint32, epoch uint64) *wire.Repo {
	return v.DecodeBrief(v.rows.ValueAt(Key(id), epoch))
}

var readersField = new(wire.Repo).ProtoReflect().Descriptor().Fields().ByName("readers").Number()

// DecodeBrief decodes the value of a repository's row, without its readers. It returns nil for an empty value.
func (v *View) DecodeBrief(value []byte) *wire.Repo { return v.decodeRepo(withoutReaders(value)) }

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

// ID returns the id that a repository's name, or a ref's long name, has now. It returns 0 if the name is free.
func (v *View) ID(name string) uint32 {
	return rows.ReadID(v.rows.ValueAt(v.keyOfName(name), rows.Now))
}

// Named returns the current row of the repository or ref with a name, or nil.
func (v *View) Named(name string) *wire.Repo { return v.At(v.ID(name), rows.Now) }

// Put saves the row of a repository or a ref.
func (t *Txn) Put(repo *wire.Repo) { t.setRepoRow(repo.Id, t.rows.Encode(repo)) }

// setRepoRow writes a repository's encoded row, or deletes it if the value is empty.
func (t *Txn) setRepoRow(id uint32, value []byte) {
	if t.meta.HasFormat(6) {
		// Otherwise each push would keep two copies of the readers. Past rights go by the Word.
		t.rows.SetVersionTrimmed(Key(id), value, withoutReaders)
	} else {
		t.rows.SetVersion(Key(id), value)
	}
	t.changes.list = append(t.changes.list, change{t.meta.Epoch, id})
}

// Create names a new private repository. The caller saves it.
func (t *Txn) Create(name string) *wire.Repo {
	t.meta.LastRepo++
	t.meta.Repos++
	t.rows.LearnAbsent(Key(t.meta.LastRepo))
	t.SetName(name, t.meta.LastRepo)
	return &wire.Repo{Id: t.meta.LastRepo, Name: name}
}

// SetName gives a name to a repository, or with id 0 frees it.
func (t *Txn) SetName(name string, id uint32) {
	var value []byte
	if id != 0 {
		value = rows.IDBytes(id)
	}
	t.rows.SetVersion(NameKey(name), value)
}

// Remove deletes the row and the name of a repository or a ref.
func (t *Txn) Remove(repo *wire.Repo) {
	if repo.Parent == 0 {
		t.SetName(repo.Name, 0)
	} else {
		_, name := api.SplitLongName(repo.Name)
		t.rows.SetVersion(refKey(repo.Parent, name), nil)
	}
	t.setRepoRow(repo.Id, nil)
}

// Between yields the ids in (after, through] that have a row, with each row at an epoch. A row is nil if its
// repository didn't exist then. The ids of refs follow those of repositories.
func (v *View) Between(after, through uint32, epoch uint64) iter.Seq2[uint32, *wire.Repo] {
	return func(yield func(uint32, *wire.Repo) bool) {
		for k, stamped := range v.rows.Between(Key(after).End(), Key(through).End()) {
			if !yield(rows.ReadID(k[1:]), v.decodeRepo(v.rows.Version(k, stamped, epoch))) {
				return
			}
		}
	}
}

// Exists reports whether a repository exists now. It doesn't decode the row.
func (v *View) Exists(id uint32) bool { return len(v.rows.ValueAt(Key(id), rows.Now)) > 0 }

// KeysReadByPush returns the keys that a push which creates a repository is sure to read.
func KeysReadByPush(name string) []rows.Key {
	return []rows.Key{NameKey(name), ownerKey(OwnerOf(name))}
}

// LacksRepoID reports whether the ids of repositories are used up.
func (t *Txn) LacksRepoID() bool { return t.meta.LastRepo >= wire.RefBit-1 }

// TargetOf returns the repository that a push is for, or nil.
func (v *View) TargetOf(c *wire.Accept) *wire.Repo {
	if c.Repo == 0 {
		return v.Named(c.Name)
	}
	return v.At(c.Repo, rows.Now)
}

// FollowsLast reports whether a push was resolved against the files of a repository's last commit, which
// may be nil. A refill changes no file, so it is no rival to a client's push.
func FollowsLast(c *wire.Accept, last *wire.Commit) bool {
	onlyRefilledSince := last.GetRefillOf() != 0 && last.RefillOf <= c.PushNumber && c.Commit.GetRefillOf() == 0
	return c.PushNumber == last.GetNumber() || onlyRefilledSince
}

// ErrChangedMeanwhile refuses a push whose repository is no longer as the gateway read it.
func ErrChangedMeanwhile(name string) *api.Error {
	return api.Errorf(api.CodeBaseMismatch, "Read the repository's acknowledged_commit, and push again from it.", "%s changed while this push was uploading", name)
}

// IsAcknowledged reports whether a commit is a repository's last. repo may be nil.
func IsAcknowledged(repo *wire.Repo, commit *wire.Commit) bool {
	last := repo.GetAcknowledged()
	sameBranch := commit.Branch == "" || commit.Branch == last.GetBranch()
	return last != nil && sameBranch && last.Id == commit.Id && bytes.Equal(last.Digest, commit.Digest)
}

// ShortensReaders reports whether a change leaves a repository fewer readers than it has.
func (v *View) ShortensReaders(c *wire.SetRepo) bool {
	return c.Readers != nil && len(c.Readers.Principals) < len(v.Named(c.Name).GetReaders())
}

// NoID is the id of no repository and of no owner. It stands for all repositories or owners that a query doesn't name.
const NoID = ^uint32(0)

// ErrAbsent refuses a write to a name that no repository or ref has.
func ErrAbsent(name string) *api.Error {
	if _, ref := api.SplitLongName(name); ref != "" {
		return ErrNoRef(name)
	}
	return api.Errorf(api.CodeNotFound, "Check the name, or create the repository first.", "no repository %s", name)
}
