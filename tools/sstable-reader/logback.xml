<!-- The reader reports each failure in a response. -->
<configuration>
  <root level="OFF"/>
</configuration>
