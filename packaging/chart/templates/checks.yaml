{{- /* The mistakes that the schema cannot see, or cannot explain. This file gives no object. */}}
{{- $_ := required "image is not set: give the image that you pushed, as REGISTRY/swapline:VERSION" .Values.image }}
{{- $_ := required "storeID is not set: for a new store, give the output of `openssl rand -hex 8`" .Values.storeID }}

{{- if not (regexMatch "^[a-z]([-a-z0-9]{0,38}[a-z0-9])?$" .Release.Name) }}
  {{- fail "the release's name begins each pod's: give a letter, and at most 39 more letters, digits and dashes" }}
{{- end }}

{{- if and .Values.tls.enabled (eq .Values.tls.clientSecret .Values.tls.peerSecret) }}
  {{- fail "tls.clientSecret and tls.peerSecret are the same, so any client could act as a replica: give each its own CA" }}
{{- end }}

{{- range $flag := list "name" "data-dir" "counter-dir" "store-id" "zone" "region" "initial-cluster" "follow"
  "follow-prefix" "spare" "spare-after" "archive" "archive-retention" "listen-client-urls" "listen-peer-urls"
  "listen-metrics-urls" "advertise-client-urls" "initial-advertise-peer-urls" "cert-file" "key-file"
  "trusted-ca-file" "peer-cert-file" "peer-key-file" "peer-trusted-ca-file" }}
  {{- if hasKey $.Values.settings $flag }}
    {{- fail (printf "settings.%s cannot be set, since the chart decides it for each replica" $flag) }}
  {{- end }}
{{- end }}

{{- with .Values.archive }}
  {{- if ne (empty (or .bucket $.Values.restore.bucket)) (empty .endpoint) }}
    {{- fail "archive.bucket and archive.endpoint go together: give both, or neither" }}
  {{- end }}
  {{- if and .bucket (not .enabled) (not $.Values.task) }}
    {{- fail "archive.bucket is set, but nothing would be shipped: set archive.enabled" }}
  {{- end }}
{{- end }}

{{- if and .Values.monitoring.alerts (not .Values.monitoring.enabled) }}
  {{- fail "monitoring.alerts is set, but nothing would be scraped: set monitoring.enabled" }}
{{- end }}

{{- if and .Values.task .Release.IsUpgrade }}
  {{- fail "task is set, so this upgrade would delete every replica: use it only with `helm template`" }}
{{- end }}
{{- if and (eq .Values.task "restore") (not (and (or .Values.restore.bucket .Values.archive.bucket) .Values.restore.until)) }}
  {{- fail "a restore needs restore.until, and restore.bucket or archive.bucket: `swapline snapshot status` shows the bucket's points" }}
{{- end }}

{{- /* The controller deletes the pods that are too many at once, whatever the disruption budget says. */}}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
  {{- $change := sub $.Values.voters.count .spec.replicas }}
  {{- if and .spec.replicas (or (gt $change 1) (lt $change -1)) }}
    {{- fail (printf "voters.count is %v, and %v voters run: add or remove one member at a time" $.Values.voters.count .spec.replicas) }}
  {{- end }}
{{- end }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-spare" .Release.Name) }}
  {{- if gt (sub .spec.replicas $.Values.spares.count) 1 }}
    {{- fail (printf "spares.count is %v, and %v spares run: they may have become voters, so remove one at a time" $.Values.spares.count .spec.replicas) }}
  {{- end }}
{{- end }}
