package client_test

import (
	"os/exec"
	"reflect"
	"strings"
	"testing"

	"github.com/twinsurge/twinsurge/client"
	"github.com/twinsurge/twinsurge/internal/event"
)

func TestGoDocShowsTheMembersOfEachAlias(t *testing.T) {
	for _, value := range []any{new(client.Event), new(client.Cell), new(client.Product), new(client.Millis), new(client.Kind), new(event.Grid)} {
		pointer, alias := reflect.ValueOf(value), reflect.TypeOf(value).Elem()
		var members []string
		for i := range pointer.NumMethod() {
			members = append(members, pointer.Type().Method(i).Name+strings.TrimPrefix(pointer.Method(i).Type().String(), "func"))
		}
		if alias.Kind() == reflect.Struct {
			for _, field := range reflect.VisibleFields(alias) {
				members = append(members, field.Name+" "+field.Type.String())
			}
		}
		out, err := exec.Command("go", "doc", ".", alias.Name()).CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		shown := strings.Join(strings.Fields(string(out)), " ")
		for _, member := range members {
			if member = strings.ReplaceAll(member, "event.", ""); !strings.Contains(shown, member) {
				t.Errorf("go doc %s lacks %s", alias.Name(), member)
			}
		}
	}
}
