package mesh

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"testing"
	"testing/iotest"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/twinsurge/twinsurge/internal/cluster/plan"
	"github.com/twinsurge/twinsurge/internal/platform/actor"
	"github.com/twinsurge/twinsurge/internal/platform/clock"
)

func newMesh(t *testing.T, name string, deliver func(from, to actor.Addr, msg any, size int)) *Mesh {
	m := New(Config{Node: name, Dial: new(net.Dialer).DialContext, Deliver: deliver, Logger: slog.New(slog.DiscardHandler),
		Clock: clock.New(time.Now, func() time.Duration { return 0 })})
	t.Cleanup(m.Close)
	return m
}

func viewOf(addr string) *plan.View {
	return &plan.View{Local: &plan.Plan{Members: []plan.Member{{Name: "b", PeerAddr: addr}}}}
}

var (
	sender   = actor.Addr{Node: "a", Service: actor.State}
	receiver = actor.Addr{Node: "b", Service: actor.Feed, Shard: 3}
)

func TestMessagesArriveInOrder(t *testing.T) {
	got := make(chan int64, 1000)
	server := httptest.NewServer(newMesh(t, "b", func(from, to actor.Addr, msg any, _ int) {
		if from == sender && to == receiver {
			got <- msg.(*wrapperspb.Int64Value).Value
		}
	}))
	defer server.Close()
	a := newMesh(t, "a", nil)
	a.SetView(viewOf(server.Listener.Addr().String()))
	for i := range int64(cap(got)) {
		a.Send(sender, receiver, wrapperspb.Int64(i))
	}
	for i := range int64(cap(got)) {
		if v := <-got; v != i {
			t.Fatalf("got %d in place of %d", v, i)
		}
	}
}

func TestWhatANewerNodeAddsIsPassedOver(t *testing.T) {
	got := make(chan any, 2)
	server := httptest.NewServer(newMesh(t, "b", func(_, _ actor.Addr, msg any, _ int) { got <- msg }))
	defer server.Close()
	a := newMesh(t, "a", nil)
	a.SetView(viewOf(server.Listener.Addr().String()))

	file, err := protodesc.NewFile(&descriptorpb.FileDescriptorProto{Name: new("newer.proto"),
		MessageType: []*descriptorpb.DescriptorProto{{Name: new("Newer")}}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	withNewField := wrapperspb.Int64(7)
	withNewField.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	a.Send(sender, receiver, dynamicpb.NewMessage(file.Messages().Get(0)))
	a.Send(sender, receiver, withNewField)
	select {
	case <-got:
	case <-time.After(20 * time.Second):
		t.Error("a message was lost behind one of an unknown type, or for an unknown field")
	}
}

func TestAMessageThatCannotBeMarshalledIsLostAlone(t *testing.T) {
	got := make(chan any, 3)
	server := httptest.NewServer(newMesh(t, "b", func(_, _ actor.Addr, msg any, _ int) { got <- msg }))
	defer server.Close()
	a := newMesh(t, "a", nil)
	a.SetView(viewOf(server.Listener.Addr().String()))
	for _, text := range []string{"before", "Gl\xe4tte", "after"} {
		a.Send(sender, receiver, wrapperspb.String(text))
	}
	for range 2 {
		select {
		case <-got:
		case <-time.After(20 * time.Second):
			t.Fatal("a sound message was lost with it")
		}
	}
}

func TestACallerThatNoViewListsGetsItsAnswer(t *testing.T) {
	answers := make(chan any, 1)
	a := newMesh(t, "a", func(_, _ actor.Addr, msg any, _ int) { answers <- msg })
	var b *Mesh
	b = newMesh(t, "b", func(from, to actor.Addr, _ any, _ int) { b.Send(to, from, wrapperspb.Int64(2)) })
	atA, atB := httptest.NewServer(a), httptest.NewServer(b)
	defer atA.Close()
	defer atB.Close()
	a.PeerAddr = atA.Listener.Addr().String()
	a.SetView(viewOf(atB.Listener.Addr().String()))
	a.Send(sender, receiver, wrapperspb.Int64(1))
	select {
	case msg := <-answers:
		if answer, _ := msg.(*wrapperspb.Int64Value); answer.GetValue() != 2 {
			t.Errorf("the answer is %v, want 2", msg)
		}
	case <-time.After(30 * time.Second):
		t.Fatal("no answer came")
	}
}

func TestASilentPeerCostsBoundedMemory(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	a, msg := newMesh(t, "a", nil), wrapperspb.Bytes(make([]byte, 1<<20))
	a.SetView(viewOf(silent.Addr().String()))
	for range 1000 {
		a.Send(sender, receiver, msg)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, l := range a.links {
		if len(l.queue) > maxQueuedBytes>>20 {
			t.Fatalf("%d MiB are queued", len(l.queue))
		}
	}
}

func FuzzFrames(f *testing.F) {
	good, _ := frame{sender, receiver, clock.Word{Wall: time.Now(), Vouched: true}, wrapperspb.Int64(7)}.appendTo(nil)
	f.Add(good)
	f.Fuzz(func(_ *testing.T, data []byte) {
		for r := newFrameReader(bytes.NewReader(data)); ; {
			if _, _, err := r.next(); err != nil {
				return
			}
		}
	})
}

func TestFramesOfAnySizeAreReadWholeHoweverTheyArrive(t *testing.T) {
	var stream []byte
	var bodies [][]byte
	random := rand.NewChaCha8([32]byte{})
	for _, size := range []int{0, 1, 16_300, 70, 40_000, 5, bulkBytes + 1, 9, 20_000, bulkBytes + 1, 16_330, 300_000, 3} {
		body := make([]byte, size)
		random.Read(body)
		bodies = append(bodies, body)
		stream, _ = frame{msg: wrapperspb.Bytes(body)}.appendTo(stream)
	}
	for _, in := range []io.Reader{bytes.NewReader(stream), iotest.HalfReader(bytes.NewReader(stream))} {
		r := newFrameReader(in)
		var frames []frame
		for f, _, err := r.next(); err == nil; f, _, err = r.next() {
			frames = append(frames, f)
		}
		if len(frames) != len(bodies) || len(r.buf) > bulkBytes {
			t.Fatalf("read %d of %d frames, and kept a buffer of %d bytes", len(frames), len(bodies), len(r.buf))
		}
		for i, f := range frames {
			if !bytes.Equal(f.msg.(*wrapperspb.BytesValue).Value, bodies[i]) {
				t.Errorf("frame %d has changed", i)
			}
		}
	}
}

func TestAFrameCarriesItsSendersWordOfTheTime(t *testing.T) {
	for _, want := range []clock.Word{{Vouched: true}, {Kept: true}} {
		want.Wall = time.UnixMilli(1_800_000_000_000)
		data, _ := frame{sender, receiver, want, wrapperspb.Int64(7)}.appendTo(nil)
		if got, _, err := newFrameReader(bytes.NewReader(data)).next(); err != nil || got.time != want {
			t.Errorf("%+v arrived as %+v (%v)", want, got.time, err)
		}
	}
}
