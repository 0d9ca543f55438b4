{{- if not .Values.task }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "swapline.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector: {{- include "swapline.mayVote" . | nindent 4 }}
{{- if .Values.readReplicas.count }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-reader
  labels: {{- include "swapline.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow # it has no vote that could be missed
  selector:
    matchLabels: {{- include "swapline.roleLabels" (dict "root" . "role" "reader") | nindent 6 }}
{{- end }}
{{- end }}
