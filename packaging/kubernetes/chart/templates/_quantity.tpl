{{- /* Converts a Kubernetes quantity, such as 500m or 64Mi, to a number of thousandths. */ -}}
{{- define "ringlet.parseQuantity" -}}
{{- $factors := dict "n" 1e-9 "u" 1e-6 "E" 1e18 "Ei" 0x1p60 "m" 0.001 "k" 1e3 "M" 1e6 "G" 1e9 "T" 1e12 "P" 1e15 "Ki" 0x1p10 "Mi" 0x1p20 "Gi" 0x1p30 "Ti" 0x1p40 "Pi" 0x1p50 }}
{{- $suffix := regexFind "[A-Za-z]*$" (toString .) }}
{{- mulf (trimSuffix $suffix (toString .) | float64) (get $factors $suffix | default 1) 1000 }}
{{- end }}
