{{- /* ringlet.parseIPv4 prints the IPv4 address . as an integer, or nothing if it is none. */ -}}
{{- define "ringlet.parseIPv4" }}
  {{- $octet := "(25[0-5]|2[0-4][0-9]|1[0-9][0-9]|[1-9]?[0-9])" }}
  {{- if regexMatch (printf `^(%s\.){3}%s$` $octet $octet) . }}
    {{- $value := 0 }}
    {{- range splitList "." . }}{{ $value = add (mul $value 256) (atoi .) }}{{ end }}
    {{- $value }}
  {{- end }}
{{- end }}

{{- /* ringlet.isIPv6 prints "true" if . is an IPv6 address, and otherwise nothing. */ -}}
{{- define "ringlet.isIPv6" }}
  {{- $group := "[0-9a-fA-F]{1,4}" }}
  {{- $groups := printf "(%s(:%s)*)?" $group $group }}
  {{- $isShort := and (regexMatch (printf "^%s::%s$" $groups $groups) .) (le (len (regexFindAll $group . -1)) 7) }}
  {{- if or $isShort (regexMatch (printf "^(%s:){7}%s$" $group $group) .) }}true{{ end }}
{{- end }}

{{- /* ringlet.parseRange takes the name of a value and its IPv4 CIDR or address. It prints the JSON object
{first, end}, where end is exclusive, or fails with that name. */ -}}
{{- define "ringlet.parseRange" }}
  {{- $name := first . }}
  {{- $text := last . }}
  {{- $parts := append (splitList "/" $text) "32" }}
  {{- $address := include "ringlet.parseIPv4" (first $parts) }}
  {{- if not (and $address (regexMatch "^[^/]+(/(3[0-2]|[12]?[0-9]))?$" $text)) }}
    {{- fail (printf "%s is %q, but an address needs four numbers from 0 to 255, and a CIDR also a prefix length of at most 32" $name $text) }}
  {{- end }}
  {{- $size := 1 }}
  {{- range until (sub 32 (atoi (index $parts 1)) | int) }}{{ $size = mul $size 2 }}{{ end }}
  {{- $first := sub (int64 $address) (mod (int64 $address) $size) }}
  {{- if ne $first (int64 $address) }}
    {{- fail (printf "%s is %s, which has host bits set; its network is %d.%d.%d.%d/%s" $name $text
      (div $first 16777216) (mod (div $first 65536) 256) (mod (div $first 256) 256) (mod $first 256) (index $parts 1)) }}
  {{- end }}
  {{- dict "first" $first "end" (add $first $size) | toJson }}
{{- end }}
