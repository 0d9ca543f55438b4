//go:build external

package clienttest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// These types have the fields of Kubernetes' objects that a kubelet needs here.
type (
	pod struct {
		Metadata struct {
			Name, UID, DeletionTimestamp string
			Labels                       map[string]string
		}
		Spec struct {
			NodeName, RestartPolicy string
			Containers              []container
			Volumes                 []podVolume
		}
	}
	container struct {
		Name, Image string
		Args        []string
		Env         []struct {
			Name, Value string
			ValueFrom   struct {
				FieldRef        struct{ FieldPath string }
				ConfigMapKeyRef struct{ Name, Key string }
			}
		}
		Ports []struct {
			Name          string
			ContainerPort int
		}
		VolumeMounts                                []struct{ Name, MountPath string }
		StartupProbe, LivenessProbe, ReadinessProbe *probe
	}
	probe     struct{ HTTPGet struct{ Path, Port string } }
	podVolume struct {
		Name                  string
		PersistentVolumeClaim struct{ ClaimName string }
		Secret                struct {
			SecretName string
			Items      []struct{ Key, Path string }
		}
	}
)

var errGone = errors.New("the object is gone")

// A namespaceAPI reaches the objects of one namespace, at much less cost than kubectl.
type namespaceAPI struct {
	url    string
	client *http.Client
}

func (c controlPlane) api() namespaceAPI {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: c.ca.Trusting(c.ca)}}
	return namespaceAPI{c.url + "/api/v1/namespaces/" + c.namespace + "/", client}
}

func get[Object any](ctx context.Context, api namespaceAPI, path string) (object Object, _ error) {
	answer, err := api.call(ctx, http.MethodGet, path, "")
	if err != nil {
		return object, err
	}
	return object, json.Unmarshal(answer, &object)
}

func (api namespaceAPI) call(ctx context.Context, method, path, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, api.url+path, bytes.NewBufferString(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+adminToken)
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/strategic-merge-patch+json")
	}
	response, err := api.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	switch {
	case response.StatusCode == http.StatusNotFound, response.StatusCode == http.StatusConflict:
		return nil, fmt.Errorf("%s: %w", path, errGone)
	case response.StatusCode >= http.StatusMultipleChoices:
		return nil, fmt.Errorf("%s %s: %s", method, path, answer)
	}
	return answer, err
}
