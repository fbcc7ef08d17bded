package state

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// Population is a code host of this many repositories, each pushed to once. An owner
// has 10, of which 3 are private and read by one user and one team. For each 40
// repositories there are 3 users, each with a token and 3 teams. One user in 1,000
// is also in a team that reads the repositories of one owner in 40.
type Population uint32

const (
	PopulationShards = 2000
	// fileRepos makes files of the size that compactions leave in the last level.
	fileRepos = 250_000
)

func (p Population) Owners() uint32 { return uint32(p) / 10 }
func (p Population) Users() uint32  { return uint32(p) / 40 * 3 }
func (p Population) Teams() uint32  { return uint32(p) / 40 }

func (p Population) ownerOf(repo uint32) uint32 { return (repo-1)%p.Owners() + 1 }

func OwnerName(owner uint32) string { return fmt.Sprintf("owner%07d", owner) }
func UserName(user uint32) string   { return fmt.Sprint("u", user) }
func TeamName(team uint32) string   { return fmt.Sprint("t", team) }

func (p Population) RepoName(repo uint32) string {
	return fmt.Sprintf("%s/repo-%08x", OwnerName(p.ownerOf(repo)), repo*2654435761)
}

func TokenHash(user uint32) []byte {
	sum := sha256.Sum256([]byte(UserName(user)))
	return sum[:]
}

// RandomCommit returns a commit whose tree is one of 50 runs in an object.
func RandomCommit(random *rand.ChaCha8, object string, slot uint32) *wire.Commit {
	noise := make([]byte, 20+sha256.Size)
	_, _ = random.Read(noise)
	run := &wire.Run{Object: object, Offset: uint64(slot%50) << 12, Length: 1 << 12, ObjectSize: 50 << 12, IndexLength: 90, Entries: 30}
	return &wire.Commit{Id: hex.EncodeToString(noise[:20]), Number: 1, Digest: noise[20:], Tree: []*wire.Run{run}}
}

func (p Population) readers(owner uint32) []string {
	principals := []string{"team:" + TeamName(owner%p.Teams()), "user:" + UserName(owner%p.Users())}
	if owner%40 == 0 {
		return slices.Insert(principals, 0, "team:big")
	}
	return principals
}

func (p Population) word(repo uint32) access.Word {
	owner := p.ownerOf(repo)
	if (owner+(repo-1)/p.Owners())%10 < 3 {
		return access.Private(owner)
	}
	return access.Public(owner, 0)
}

// PrivateRepo returns one at random.
func (p Population) PrivateRepo(rng *rand.Rand) uint32 {
	for {
		if repo := 1 + rng.Uint32N(uint32(p)); !p.word(repo).IsPublic() {
			return repo
		}
	}
}

// CountRows reads the whole database, and returns each table's number of rows.
func (v *View) CountRows() map[byte]int {
	var sizes ['z' + 1]int
	var readers sync.WaitGroup
	for table := range sizes {
		readers.Go(func() {
			count := 0
			for range new(rows.NewReader(v.edition.rows)).Under(rows.In(byte(table))) {
				count++
			}
			sizes[table] = count
		})
	}
	readers.Wait()
	counts := map[byte]int{}
	for table, count := range sizes {
		if count > 0 {
			counts[byte(table)] = count
		}
	}
	return counts
}

// Fill writes the rows into a state that has applied its first entry, and closes it. It
// writes sorted files directly, as 40 M repositories would take hours through the log.
func (p Population) Fill(s *State, scratch string) error {
	var group errgroup.Group
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	jobs := []func(*sheet){p.lists, p.users}
	for first := uint32(1); first <= uint32(p); first += fileRepos {
		last := min(first+fileRepos-1, uint32(p))
		jobs = append(jobs, func(w *sheet) { p.repos(w, first, last) }, func(w *sheet) { p.names(w, (first-1)/10+1, last/10) })
	}
	for i, job := range jobs {
		group.Go(func() error {
			w := &sheet{}
			job(w)
			return w.ingest(s, filepath.Join(scratch, fmt.Sprint("sheet", i)))
		})
	}
	meta := proto.CloneOf(s.Meta())
	meta.LastRepo, meta.Repos, meta.LastOwner, meta.LastList = uint32(p), uint64(p), p.Owners(), p.Owners()
	return errors.Join(group.Wait(), s.db.Set(metaKey, encoded(meta), nil), s.Close())
}

func (p Population) repos(w *sheet, first, last uint32) {
	random := rand.NewChaCha8(sha256.Sum256(rows.IDBytes(first)))
	rng := rand.New(random)
	for id := first; id <= last; id++ {
		// Log-normal, with 30 files at the median and 300 on average.
		shards := roaring.New()
		for range min(int(30*math.Exp(2.15*rng.NormFloat64())), 4*PopulationShards) {
			shards.Add(rng.Uint32N(PopulationShards))
		}
		commit := RandomCommit(random, fmt.Sprintf("full.tree.1.%016x", (id-1)/50), id)
		repo := &wire.Repo{Id: id, Name: p.RepoName(id), Word: uint32(p.word(id)), Acknowledged: commit, Indexed: commit, Shards: sharding.NewSet(shards)}
		repo.Public = p.word(id).IsPublic()
		if !repo.Public {
			repo.Readers = p.readers(p.ownerOf(id))
		}
		run := commit.Tree[0]
		w.version(repos.Key(id), encoded(repo))
		w.set(rows.In(rows.TableWord).ID(id), rows.IDBytes(repo.Word))
		w.set(rows.In(rows.TableHold).Text(run.Object).ID(id).Epoch(run.Offset), encoded(&wire.Hold{Count: 1, Length: run.Length, ObjectSize: run.ObjectSize}))
	}
}

func (p Population) names(w *sheet, firstOwner, lastOwner uint32) {
	for owner := firstOwner; owner <= lastOwner; owner++ {
		w.set(rows.In(rows.TableOwner).Text(OwnerName(owner)), rows.IDBytes(owner))
		for id := owner; id <= uint32(p); id += p.Owners() {
			w.version(repos.NameKey(p.RepoName(id)), rows.IDBytes(id))
			w.version(audiences.Key(p.word(id)).ID(id), []byte{1})
		}
	}
}

func (p Population) lists(w *sheet) {
	for id := uint32(1); id <= p.Owners(); id++ {
		list := &wire.ReaderList{Owner: id, Principals: p.readers(id), Uses: 3}
		w.set(rows.In(rows.TableList).ID(id), encoded(list))
		hash := sha256.Sum256(rows.Key{}.ID(list.Owner).Text(strings.Join(list.Principals, "\x00")))
		w.set(rows.In(rows.TableListByHash).Raw(hash[:]), rows.IDBytes(id))
		for _, principal := range list.Principals {
			w.set(rows.In(rows.TableListsOf).Text(principal).ID(id), nil)
		}
	}
}

func (p Population) users(w *sheet) {
	members := map[string][]string{}
	for user := range p.Users() {
		teams := []string{TeamName(user % p.Teams()), TeamName((user + 1) % p.Teams()), TeamName((user + 2) % p.Teams())}
		if user%1000 == 999 {
			teams = append(teams, "big")
		}
		for i, team := range teams {
			members[team], teams[i] = append(members[team], UserName(user)), "team:"+team
		}
		w.version(rows.In(rows.TableUserTeams).Text(UserName(user)), encoded(&wire.Readers{Principals: teams}))
		token := &wire.AddToken{Hash: TokenHash(user), User: UserName(user), ExpiresMs: 1 << 50}
		w.set(rows.In(rows.TableToken).Raw(token.Hash), encoded(token))
		w.set(rows.In(rows.TableUserToken).Text(token.User).Raw(token.Hash), token.Hash)
		w.set(rows.In(rows.TableExpiry).Epoch(uint64(token.ExpiresMs)).Raw(token.Hash), token.Hash)
	}
	for team, users := range members {
		w.set(rows.In(rows.TableTeam).Text(team), encoded(&wire.SetTeam{Members: slices.Sorted(slices.Values(users))}))
	}
}

func encoded(m rows.Message) []byte {
	raw, _ := m.MarshalVT() // Writing to memory can't fail.
	return raw
}

// sheet gathers rows by table. No other sheet's keys may lie among a table's.
type sheet [256][][2][]byte

func (w *sheet) set(k rows.Key, value []byte)     { w[k[0]] = append(w[k[0]], [2][]byte{k, value}) }
func (w *sheet) version(k rows.Key, value []byte) { w.set(k, rows.Key{}.Epoch(1).Raw(value)) }

func (w *sheet) ingest(s *State, path string) error {
	options := s.options()
	options.EnsureDefaults()
	for _, rows := range w {
		slices.SortFunc(rows, func(a, b [2][]byte) int { return bytes.Compare(a[0], b[0]) })
		for rows := range slices.Chunk(rows, 4*fileRepos) {
			file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(6, s.db.TableFormat()))
			for _, row := range rows {
				err = errors.Join(err, writer.Set(row[0], row[1]))
			}
			if err = errors.Join(err, writer.Close(), s.db.Ingest(context.Background(), []string{path})); err != nil {
				return err
			}
		}
	}
	return nil
}
