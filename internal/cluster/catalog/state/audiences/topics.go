package audiences

import (
	"encoding/binary"
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// TableTopic is TableListed for each topic. So a query finds a topic's repositories, or only those of one owner,
// without touching any that its caller can't read.

// TopicsFormat is the first in which a repository has topics.
const TopicsFormat = 7

// AdminsList has every repository in TableTopic, so that the admin needn't go through all reader lists.
const AdminsList = repos.NoID

// TopicKey takes the key of a name, or a bound of such keys.
func TopicKey(list uint32, topic string, name rows.Key) rows.Key {
	return rows.In(rows.TableTopic).ID(list).Text(topic).Raw(name)
}

// InList changes a ListedKey or a TopicKey into the same key of another list, in place.
func InList(k rows.Key, list uint32) rows.Key {
	binary.BigEndian.PutUint32(k[1:], list)
	return k
}

func (t *Txn) listTopics(repo *wire.Repo, topics []string, word access.Word, id []byte) {
	for _, topic := range topics {
		for _, list := range []uint32{t.opened(word).List(), AdminsList} {
			t.rows.SetVersion(TopicKey(list, topic, repos.NameKey(repo.Name)), id)
		}
	}
}

// SetTopics replaces a repository's topics. The caller saves it.
func (t *Txn) SetTopics(repo *wire.Repo, topics []string) {
	if word := access.Word(repo.Word); word != 0 { // A new repository is listed as it gets its first Word.
		t.listTopics(repo, without(repo.Topics, topics), word, nil)
		t.listTopics(repo, without(topics, repo.Topics), word, rows.IDBytes(repo.Id))
	}
	repo.Topics = topics
}

func without(topics, others []string) []string {
	return slices.DeleteFunc(slices.Clone(topics), func(topic string) bool { return slices.Contains(others, topic) })
}
