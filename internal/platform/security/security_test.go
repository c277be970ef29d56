package security

import (
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/twinsurge/twinsurge/internal/refusal"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newCluster(t testing.TB) (*Authority, *Credentials) {
	a := must(EnsureAuthority(t.TempDir()))
	return a, must(Load(must(a.IssueNode("east-1", []string{"east-1.example", "10.0.0.1"}, time.Hour))))
}

func bearer(a *Authority, lifetime time.Duration, scopes ...Scope) (header, id string) {
	token, id, err := a.IssueToken("test", scopes, nil, lifetime)
	return "Bearer " + must(token, err), id
}

func TestOnlyALiveTokenOfThisClusterAndScopeIsLetIn(t *testing.T) {
	ours, node := newCluster(t)
	theirs, _ := newCluster(t)
	reader, _ := bearer(ours, time.Hour, Read)
	admin, _ := bearer(ours, time.Hour, Admin)
	expired, _ := bearer(ours, -time.Second, Read)
	foreign, _ := bearer(theirs, time.Hour, Read)
	revoked, id := bearer(ours, time.Hour, Read)
	must(node.Authorize(revoked, Read))
	must(0, os.WriteFile(filepath.Join(node.dir, revokedFile), []byte(strings.Repeat("A", 26)+"\n"+id+"\n"), 0o600))
	must(0, node.reload())

	claims := Grant{Scopes: []Scope{Admin}, RegisteredClaims: jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(time.Now().Add(time.Hour))}}
	unsigned := "Bearer " + must(jwt.NewWithClaims(jwt.SigningMethodNone, claims).SignedString(jwt.UnsafeAllowNoneSignatureType))
	signedWithPublicKey := "Bearer " + must(jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(node.signers.Load().keys[0])))
	spliced := admin[:strings.LastIndex(admin, ".")] + reader[strings.LastIndex(reader, "."):]

	for _, stranger := range []string{"", "Bearer", "Bearer x", expired, foreign, revoked, unsigned, signedWithPublicKey, spliced} {
		if _, err := node.Authorize(stranger, AnyScope); refusal.ReasonOf(err) != refusal.Unauthenticated {
			t.Errorf("%q: got %v", stranger, err)
		}
	}
	for _, c := range []struct {
		header string
		need   Scope
		want   refusal.Reason
	}{
		{reader, Read, ""}, {reader, Write, refusal.Forbidden}, {reader, Admin, refusal.Forbidden},
		{admin, Read, ""}, {admin, Write, refusal.Forbidden}, {admin, Admin, ""},
	} {
		if _, err := node.Authorize(c.header, c.need); refusal.ReasonOf(err) != c.want {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestARevocationHoldsThoughAnotherFileIsBad(t *testing.T) {
	for _, bad := range []string{keyFile, certFile, tokenKeyFile} {
		a, node := newCluster(t)
		stolen, id := bearer(a, time.Hour, Read)
		kept, _ := bearer(a, time.Hour, Read)
		must(0, os.WriteFile(filepath.Join(node.dir, bad), []byte("half copied"), 0o600))
		must(0, os.WriteFile(filepath.Join(node.dir, revokedFile), []byte(id), 0o600))
		if node.reload() == nil {
			t.Errorf("a bad %s isn't reported", bad)
		}
		if _, err := node.Authorize(stolen, Read); err == nil {
			t.Errorf("beside a bad %s, a revoked token is let in", bad)
		}
		must(node.Authorize(kept, Read))
	}
}

func TestTheTokenKeyIsReplacedWithNoGap(t *testing.T) {
	old, node := newCluster(t)
	next, other := newCluster(t)
	path := filepath.Join(node.dir, tokenKeyFile)
	oldKey, nextKey := string(must(os.ReadFile(path))), string(must(os.ReadFile(filepath.Join(other.dir, tokenKeyFile))))
	oldToken, _ := bearer(old, time.Hour, Read)
	nextToken, _ := bearer(next, time.Hour, Read)
	for _, keys := range []string{oldKey, oldKey + nextKey, nextKey} {
		must(0, os.WriteFile(path, []byte(keys), 0o600))
		must(0, node.reload())
		for token, key := range map[string]string{oldToken: oldKey, nextToken: nextKey} {
			if _, err := node.Authorize(token, Read); (err == nil) != strings.Contains(keys, key) {
				t.Errorf("with the keys\n%sa token of\n%sgot %v", keys, key, err)
			}
		}
	}
}

func FuzzAuthorize(f *testing.F) {
	a, node := newCluster(f)
	header, _ := bearer(a, time.Hour, Read)
	f.Add(header)
	f.Fuzz(func(t *testing.T, header string) {
		if _, err := node.Authorize(header, Admin); err == nil {
			t.Errorf("%q was let in", header)
		}
	})
}

func handshake(client, server *tls.Config, host string) (clientErr, serverErr error) {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", server))
	defer listener.Close()
	served := make(chan error)
	go func() {
		conn := must(listener.Accept())
		defer conn.Close()
		served <- conn.(*tls.Conn).Handshake()
	}()
	client.ServerName = host
	conn := tls.Client(must(net.Dial("tcp", listener.Addr().String())), client)
	defer conn.Close()
	return conn.Handshake(), <-served
}

func TestPeersCheckEachOtherAndRenewWithoutARestart(t *testing.T) {
	a, node := newCluster(t)
	_, stranger := newCluster(t)
	peer := must(Load(must(must(EnsureAuthority(a.dir)).IssueNode("west-1", nil, time.Hour))))
	if clientErr, serverErr := handshake(peer.ForPeers(), node.ForPeers(), "10.0.0.1"); clientErr != nil || serverErr != nil {
		t.Fatal(clientErr, serverErr)
	}
	impostor := stranger.ForPeers()
	impostor.RootCAs = node.roots
	for name, client := range map[string]*tls.Config{"another authority's": impostor, "no": {RootCAs: node.roots}} {
		if _, err := handshake(client, node.ForPeers(), "localhost"); err == nil {
			t.Errorf("a client with %s certificate was let in", name)
		}
	}
	if err, _ := handshake(peer.ForPeers(), stranger.ForPeers(), "localhost"); err == nil {
		t.Error("a node talked to a stranger")
	}

	serving := node.ForPeers()
	if err, _ := handshake(peer.ForPeers(), serving, "new.example"); err == nil {
		t.Error("a certificate passed for a host that it doesn't name")
	}
	must(a.IssueNode("east-1", []string{"new.example"}, time.Hour))
	must(0, node.reload())
	if err, _ := handshake(peer.ForPeers(), serving, "new.example"); err != nil {
		t.Error(err)
	}
}

func TestWithoutCredentialsOnlyLoopbackIsAllowed(t *testing.T) {
	var none *Credentials
	if err := none.CheckExposure("127.0.0.1:1", "127.8.0.1:1", "[::1]:1", "localhost:1", ""); err != nil {
		t.Error(err)
	}
	_, some := newCluster(t)
	for _, address := range []string{":1", "0.0.0.0:1", "[::]:1", "10.0.0.1:1", "example.com:1", "nonsense"} {
		if none.CheckExposure("127.0.0.1:1", address) == nil || some.CheckExposure(address) != nil {
			t.Errorf("%s is judged wrongly", address)
		}
	}
}

func TestAForgedTokensClaimsAreNotParsed(t *testing.T) {
	_, node := newCluster(t)
	_, otherKey, _ := ed25519.GenerateKey(nil)
	claims := jwt.RegisteredClaims{Audience: make([]string, 900)}
	forged := "Bearer " + must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(otherKey))
	if allocations := testing.AllocsPerRun(10, func() { node.Authorize(forged, Read) }); allocations > 20 {
		t.Errorf("refusing it took %v allocations", allocations)
	}
}

func TestAGoodTokenStaysKnownWhileTheKeysAreTheSame(t *testing.T) {
	a, node := newCluster(t)
	header, _ := bearer(a, time.Hour, Read)
	unknown := node.MustVerify(header)
	must(node.Authorize(header, Read))
	if must(0, node.reload()); !unknown || node.MustVerify(header) {
		t.Errorf("a check was needed at first: %v, and later: %v", unknown, node.MustVerify(header))
	}
}
