{{/* Templates that take a role get (dict "root" $ "role" ROLE). A role is voter, spare, reader or archiver. */}}

{{/* The roles that have pods, with their counts. */}}
{{- define "swapline.counts" -}}
{{- $all := dict "voter" .Values.voters.count "spare" .Values.spares.count "reader" .Values.readReplicas.count
  "archiver" (ternary 1 0 .Values.archive.enabled) }}
{{- range $role, $count := $all }}
{{- if $count }}
{{ $role }}: {{ $count }}
{{- end }}
{{- end }}
{{- end }}

{{- define "swapline.labels" -}}
app.kubernetes.io/name: swapline
app.kubernetes.io/instance: {{ quote .Release.Name }}
{{- end }}

{{- define "swapline.roleLabels" -}}
{{ include "swapline.labels" .root }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* A spare keeps its pod and its labels when it becomes a voter, so it is always treated as one. */}}
{{- define "swapline.mayVote" -}}
matchLabels: {{- include "swapline.labels" . | nindent 2 }}
matchExpressions:
  - {key: app.kubernetes.io/component, operator: In, values: [voter, spare]}
{{- end }}

{{- define "swapline.scheme" -}}
{{ ternary "https" "http" .Values.tls.enabled }}
{{- end }}

{{- define "swapline.domain" -}}
{{ .Release.Name }}-peers.{{ .Release.Namespace }}.svc
{{- end }}

{{/* Helm reads every number as a float, and would print a large one with an exponent. */}}
{{- define "swapline.text" -}}
{{ ternary . (toJson .) (kindIs "string" .) }}
{{- end }}

{{- define "swapline.claim" -}}
accessModes: [ReadWriteOnce]
{{- with .root.Values.storageClass }}
storageClassName: {{ quote . }}
{{- end }}
resources:
  requests: {storage: {{ .size }}}
{{- end }}

{{- define "swapline.container" -}}
image: {{ quote .Values.image }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* What the pods of replicas and of tasks share. A task's volume is made where its pod runs, so both are placed alike. */}}
{{- define "swapline.pod" -}}
{{- $values := .root.Values -}}
automountServiceAccountToken: false
enableServiceLinks: false # their SWAPLINE_* variables would be read as settings
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- with $values.imagePullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ quote . }}
  {{- end }}
{{- end }}
{{- range $field := list "nodeSelector" "tolerations" "priorityClassName" }}
{{- with get $values $field }}
{{ $field }}: {{ toJson . }}
{{- end }}
{{- end }}
{{- if has .role (list "voter" "spare" "task") }}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          {{- if eq .role "task" }}
          matchLabels: {{- include "swapline.roleLabels" . | nindent 12 }}
          {{- else }}
          {{- include "swapline.mayVote" .root | nindent 10 }}
          {{- end }}
{{- end }}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "swapline.roleLabels" . | nindent 8 }}
  {{- if and $values.voters.zones (has .role (list "voter" "task")) }}
  # With fewer zones than minDomains, maxSkew is the most pods in one zone.
  # A true skew would strand a voter that restarts while another zone is down.
  - topologyKey: topology.kubernetes.io/zone
    minDomains: 1000
    maxSkew: {{ div $values.voters.count 2 }}
    whenUnsatisfiable: DoNotSchedule
    labelSelector:
      matchLabels: {{- include "swapline.roleLabels" . | nindent 8 }}
  {{- end }}
{{- end }}

{{/* How the shipper and a restore reach the bucket. */}}
{{- define "swapline.bucketFlags" -}}
- {{ printf "--s3-endpoint=%s" .Values.archive.endpoint | quote }}
- {{ printf "--s3-region=%s" .Values.archive.region | quote }}
- --s3-credentials=/etc/bucket/credentials
{{- end }}

{{/* The keys are listed so that the kubelet names any that the secret lacks. */}}
{{- define "swapline.bucketVolume" -}}
- name: bucket
  secret:
    secretName: {{ quote .Values.archive.secret }}
    items:
      - {key: credentials, path: credentials}
      - {key: backup.pub, path: backup.pub}
      {{- if hasPrefix "https" .Values.archive.endpoint }}
      - {key: ca.crt, path: ca.crt}
      {{- end }}
{{- end }}
