package searcher

import (
	"context"
	"errors"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// pagesMemory is for the hits of all the searches of a click.
	pagesMemory = 1 << 20
	// symbolMemory is the most that a definition takes while an outline is made.
	symbolMemory = 200
	// sourceByteWork is for going through a byte of text a few times with the lexer.
	sourceByteWork = 12 * time.Nanosecond
)

const searchInstead = "Search it with symbol: and path:."

// errTooMuchText says that a file is over api.MaxSourceBytes, or that a request has had all the memory that it may.
var errTooMuchText = errors.New("too much text to follow names in")

// SourceFile is a file in a repository or a ref, at its commit at a snapshot.
type SourceFile struct {
	wire.Point
	Repo, Commit, Path string
	Blob               blob.ID
	Attributes         linguist.Attributes
	// ID is that of the ref or the default branch, and RepoID that of its repository.
	ID, RepoID uint32
	// InTree calls read with the tree of that commit.
	InTree func(ctx context.Context, read func(tree.Tree) error) error
}

// sourceRoom has memory for the files that the gateway parses. It is apart from the queue's, which their searches and reads need.
// A request takes one share of the first room, and of each next one as it outgrows what it has. So none that holds a part of
// a room waits for more of it, and requests can't wait for each other in a circle.
type sourceRoom struct {
	*admit.Queue
	share int
}

// newSourceRooms gives a request up to 4, 16 and 64 MiB, of 256 MiB in all. A file takes about 20 times its size.
func newSourceRooms() []sourceRoom {
	room := func(share, places int) sourceRoom { return sourceRoom{admit.NewRoom(int64(share * places)), share} }
	return []sourceRoom{room(4<<20, 16), room(12<<20, 8), room(48<<20, 2)}
}

// sourceReader reads whole files for one request, and has their memory and their parsing admitted. Its caller must call leave.
type sourceReader struct {
	*Searcher
	ctx context.Context
	who *wire.Credentials
	at  wire.Point
	// deadline ends each wait.
	deadline time.Time
	// memory is the bytes that are in use, and tickets has one for each room that they are from.
	memory  int
	tickets []*admit.Ticket
}

// open returns the text and the language of the file that a request names. A binary file has no text.
func (r *sourceReader) open(file SourceFile) (text []byte, language string, err error) {
	if err := r.hold(pagesMemory); err != nil {
		return nil, "", err
	}
	text, err = r.read(file.Blob)
	if errors.Is(err, errTooMuchText) {
		return nil, "", api.Errorf(api.CodeTooLarge, searchInstead, "%.200q is over %d MiB, which is too large to follow names in", file.Path, api.MaxSourceBytes>>20)
	}
	if err != nil {
		return nil, "", err
	}
	err = r.work(len(text), func() { language = file.Attributes.Override(linguist.NewFile(text).Classify(file.Path)).Language })
	return text, language, err
}

func (r *sourceReader) read(id blob.ID) (text []byte, err error) {
	err = r.readText(r.ctx, r.who, Text{Point: r.at, Blob: r.storedAs(id)}, r.timeLeft(), func(piece *wire.Found) error {
		if piece.Oversized || len(text)+len(piece.Text) > api.MaxSourceBytes {
			return errTooMuchText
		}
		if err := r.hold(len(piece.Text)); err != nil {
			return err
		}
		text = append(text, piece.Text...)
		return nil
	})
	return text, err
}

// hold returns once the request may use more memory, to its end.
func (r *sourceReader) hold(memory int) error {
	needed, rooms := r.memory+memory, 0
	for shares := 0; shares < needed; rooms++ {
		if rooms == len(r.rooms) {
			return errTooMuchText
		}
		shares += r.rooms[rooms].share
	}
	for _, room := range r.rooms[len(r.tickets):rooms] {
		ticket, err := r.await(room.Queue, admit.Need{Memory: int64(room.share)})
		if err != nil {
			return err
		}
		r.tickets = append(r.tickets, ticket)
	}
	r.memory = needed
	return nil
}

func (r *sourceReader) timeLeft() time.Duration { return max(time.Until(r.deadline), leastRound) }

func (r *sourceReader) await(queue *admit.Queue, need admit.Need) (*admit.Ticket, error) {
	ctx, cancel := context.WithTimeout(r.ctx, r.timeLeft())
	defer cancel()
	return queue.Enter(ctx, admit.CallerOf(r.who), need)
}

// work waits for a turn on the gateway's cores, and calls do, which goes through a text.
func (r *sourceReader) work(textBytes int, do func()) error {
	ticket, err := r.await(r.Queue, admit.Need{Work: time.Duration(1+textBytes) * sourceByteWork, Local: true})
	if err != nil {
		return err
	}
	defer ticket.Leave()
	do()
	return nil
}

func (r *sourceReader) leave() {
	for _, ticket := range r.tickets {
		ticket.Leave()
	}
}
