// Package manifests checks deploy/kubernetes against Kubernetes' own types.
package manifests

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/yaml"
)

// check decodes each document as an API server does under strict field validation.
func check(manifest []byte) error {
	scheme := runtime.NewScheme()
	if err := errors.Join(apps.AddToScheme(scheme), core.AddToScheme(scheme), policy.AddToScheme(scheme)); err != nil {
		return err
	}
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	for documents := yaml.NewYAMLReader(bufio.NewReader(bytes.NewReader(manifest))); ; {
		document, err := documents.Read()
		if err == io.EOF {
			return nil
		}
		if err == nil {
			_, _, err = decoder.Decode(document, nil, nil)
		}
		if err != nil {
			return err
		}
	}
}

func TestTheManifestsFitTheirSchemas(t *testing.T) {
	paths, _ := filepath.Glob("../../deploy/kubernetes/*.yaml")
	if len(paths) == 0 {
		t.Fatal("there are no manifests")
	}
	for _, path := range paths {
		manifest, err := os.ReadFile(path)
		if err = errors.Join(err, check(manifest)); err != nil {
			t.Errorf("%s: %v", path, err)
		}
		for right, wrong := range map[string]string{"readinessProbe:": "readyProbe:", "periodSeconds: 2": "periodSeconds: two", "apps/v1": "apps/v2"} {
			if check([]byte(strings.Replace(string(manifest), right, wrong, 1))) == nil {
				t.Errorf("%s passes with %q, too", path, wrong)
			}
		}
	}
}
