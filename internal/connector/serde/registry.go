package serde

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/sr"

	"github.com/twinsurge/twinsurge/internal/connector/mapping"
)

// ID names a schema in a registry, by a number or a GUID.
type ID struct {
	number int
	guid   string
}

func (id ID) String() string {
	if id.guid != "" {
		return id.guid
	}
	return strconv.Itoa(id.number)
}

// Unframe returns the ID of a record's schema, and the rest of its data. The ID is in a header of the record, unless that is nil.
func Unframe(data, header []byte) (id ID, payload []byte, framed bool) {
	var framing sr.ConfluentHeader
	var err error
	if header != nil {
		id.number, id.guid, payload, err = framing.DecodeIDOrGUID(header)
		return id, append(slices.Clip(payload), data...), err == nil // Protobuf's message indexes are in the header too
	}
	id.number, payload, err = framing.DecodeID(data)
	return id, payload, err == nil
}

// ErrRefused means that the registry has turned down the credentials.
var ErrRefused = errors.New("the schema registry refuses this user")

const (
	// A replica of the registry may hear late of a new schema, so a missing one is waited for this long.
	missingFor = 3 * time.Second
	// An ID is waited for again this long after it was first missed.
	forgetAfter = time.Minute
	// maxReferences bounds a schema with all that it refers to.
	maxReferences = 1000
)

// Registry reads records under the schemas that a schema registry has for their IDs. A schema never changes, and is kept for good.
type Registry struct {
	Client *sr.Client
	Want   Selection

	readers sync.Map // of ID to Reader

	fetching    sync.Mutex
	firstMissed map[ID]time.Time
}

// Read fills a record as a Reader does. Fetch must have succeeded for the ID: any error is then the record's fault.
func (r *Registry) Read(id ID, payload []byte, record mapping.Record) error {
	read, known := r.readers.Load(id)
	if !known {
		return fmt.Errorf("the schema registry has no schema %s", id)
	}
	return read.(Reader)(payload, record)
}

// Fetch returns nil once the registry has given each schema, or has said that there is none such.
// Any error but ErrRefused is worth another try.
func (r *Registry) Fetch(ctx context.Context, ids map[ID]bool) error {
	r.fetching.Lock()
	defer r.fetching.Unlock()
	var missing error
	var missed []ID
	doubtful := false // an answer may have been a proxy's
	for id := range ids {
		if _, known := r.readers.Load(id); known || id.number > math.MaxInt32 { // a registry's IDs are signed
			continue
		}
		read, err := r.fetch(ctx, id)
		answer, _ := errors.AsType[*sr.ResponseError](err)
		switch {
		case err == nil:
			r.readers.Store(id, read)
		case answer != nil && slices.Contains([]int{http.StatusNotFound, http.StatusBadRequest, http.StatusUnprocessableEntity}, answer.StatusCode) &&
			(answer.ErrorCode/100 == http.StatusNotFound || id.guid != ""): // a proxy's 404 has no such code, nor has that of a registry without GUIDs
			missing, missed = fmt.Errorf("schema %s: %w", id, err), append(missed, id)
			doubtful = doubtful || answer.ErrorCode/100 != http.StatusNotFound
		case answer != nil && (answer.StatusCode == http.StatusUnauthorized || answer.StatusCode == http.StatusForbidden):
			return fmt.Errorf("%w, with %d for schema %s: %.200s", ErrRefused, answer.StatusCode, id, err)
		case answer != nil:
			r.forgetWaits()
			return fmt.Errorf("%s answers %d: %.200s", answer.URL, answer.StatusCode, err)
		default:
			r.forgetWaits()
			return fmt.Errorf("schema %s: %w", id, err)
		}
	}
	if missing == nil {
		return nil
	}
	return r.awaitMissing(ctx, missed, missing, doubtful)
}

// forgetWaits is for a registry that has failed, and may have lost time.
func (r *Registry) forgetWaits() { clear(r.firstMissed) }

// awaitMissing returns nil if the registry is to be believed that it lacks a schema.
func (r *Registry) awaitMissing(ctx context.Context, missed []ID, missing error, doubtful bool) error {
	subjects, err := r.Client.Subjects(sr.WithParams(ctx, sr.ShowDeleted, sr.Limit(1)))
	if answer, ok := errors.AsType[*sr.ResponseError](err); err != nil && (doubtful || !ok || answer.StatusCode >= http.StatusInternalServerError) {
		return err
	} else if err == nil && len(subjects) == 0 {
		return fmt.Errorf("the registry has no schemas at all, as if it were being restored or were another one: %w", missing)
	}
	if r.firstMissed == nil {
		r.firstMissed = map[ID]time.Time{}
	}
	var waiting error
	for _, id := range missed {
		if r.firstMissed[id] = cmp.Or(r.firstMissed[id], time.Now()); time.Since(r.firstMissed[id]) < missingFor {
			waiting = missing
		}
	}
	if waiting == nil {
		maps.DeleteFunc(r.firstMissed, func(_ ID, at time.Time) bool { return time.Since(at) > forgetAfter })
	}
	return waiting
}

// fetch fails only for the registry's sake. For a schema that can't be used, it returns a reader that says why.
func (r *Registry) fetch(ctx context.Context, id ID) (Reader, error) {
	var found sr.SubjectSchema
	var err error
	if id.guid != "" {
		found, err = r.Client.SchemaByGUID(ctx, id.guid)
	} else {
		found.Schema, err = r.Client.SchemaByID(ctx, id.number)
	}
	if err == nil && found.Schema.Schema == "" {
		err = errors.New("the answer has no schema in it: is that URL a schema registry's?")
	}
	if err != nil {
		return nil, err
	}
	all := closure{client: r.Client}
	if err := all.add(ctx, fmt.Sprintf("schema %s", id), found.Schema); err != nil {
		return nil, err
	}
	read, err := all.reader(found.Type, r.Want)
	if err != nil {
		return failing(fmt.Errorf("schema %s: %w", id, err)), nil
	}
	return read, nil
}

// closure is a schema, which comes last, and all that it refers to. Each comes after its own references.
type closure struct {
	client       *sr.Client
	asked        []string
	names, texts []string
}

func (c *closure) add(ctx context.Context, name string, schema sr.Schema) error {
	for _, reference := range schema.References {
		if schema.Type == sr.TypeJSON || slices.Contains(c.asked, reference.Name) || len(c.asked) == maxReferences {
			continue
		}
		c.asked = append(c.asked, reference.Name)
		referred, err := c.client.SchemaByVersion(sr.WithParams(ctx, sr.ShowDeleted), reference.Subject, reference.Version)
		if answer, ok := errors.AsType[*sr.ResponseError](err); ok && answer.StatusCode == http.StatusNotFound {
			return fmt.Errorf("its reference %s is missing: %v", reference.Name, err) // which is the registry's fault, and not the record's
		} else if err != nil {
			return err
		}
		if err := c.add(ctx, reference.Name, referred.Schema); err != nil {
			return err
		}
	}
	if schema.Type == sr.TypeProtobuf || !slices.Contains(c.texts, schema.Schema) { // one Avro schema may be referred to for two of its types
		c.names = append(c.names, name)
		c.texts = append(c.texts, schema.Schema)
	}
	return nil
}

func (c *closure) reader(format sr.SchemaType, want Selection) (Reader, error) {
	switch format {
	case sr.TypeJSON:
		return want.ReadJSON, nil
	case sr.TypeAvro:
		return newAvroReader(c.texts, want)
	}
	source := func(path string) (string, bool) {
		i := slices.Index(c.names, path)
		return c.texts[max(i, 0)], i >= 0
	}
	return withEnumDefaults(want, source, func(linker *protoLinker) (Reader, error) {
		file, err := linker.compile(c.names[len(c.names)-1], c.texts[len(c.texts)-1])
		if err != nil {
			return nil, err
		}
		return newFileReader(file, c.texts[len(c.texts)-1], want), nil
	})
}
