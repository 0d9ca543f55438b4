{{- if not .Values.task }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
  labels: {{- include "swapline.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # none is ready until they have found each other
  selector: {{- include "swapline.labels" . | nindent 4 }}
  ports:
    - {name: client, port: 2379}
    - {name: peer, port: 2380}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "swapline.labels" . | nindent 4 }}
spec:
  selector: {{- include "swapline.roleLabels" (dict "root" . "role" "voter") | nindent 4 }}
  ports:
    - {name: client, port: 2379}
{{- if .Values.readReplicas.count }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-reader
  labels: {{- include "swapline.labels" . | nindent 4 }}
spec:
  selector: {{- include "swapline.roleLabels" (dict "root" . "role" "reader") | nindent 4 }}
  ports:
    - {name: client, port: 2379}
{{- end }}
---
# Without TLS, whoever reaches the peer port can act as a member.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "swapline.labels" . | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- include "swapline.labels" . | nindent 6 }}
  ingress:
    - ports: [{port: peer}]
      from:
        - podSelector:
            matchLabels: {{- include "swapline.labels" . | nindent 14 }}
    - ports: [{port: client}]
      from: {{ toJson .Values.clientsFrom }}
    - ports: [{port: metrics}, {port: shipping}]
{{- end }}
