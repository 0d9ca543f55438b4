{{- if and .Values.monitoring.enabled (not .Values.task) }}
{{- $labels := merge (include "swapline.labels" . | fromYaml) .Values.monitoring.labels }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ quote .Release.Name }}
  labels: {{ toJson $labels }}
spec:
  selector:
    matchLabels: {{- include "swapline.labels" . | nindent 6 }}
  podMetricsEndpoints:
    {{- range list "metrics" "shipping" }}
    - port: {{ . }}
      # The alerts expect a job for each cluster's voters, with "swapline" in its name.
      relabelings:
        - sourceLabels: [__meta_kubernetes_pod_label_app_kubernetes_io_component]
          targetLabel: job
          replacement: swapline/{{ $.Release.Namespace }}/{{ $.Release.Name }}/$1
    {{- end }}
{{- with .Values.monitoring.alerts }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ quote $.Release.Name }}
  labels: {{ toJson $labels }}
spec: {{- nindent 2 . }}
{{- end }}
{{- end }}
