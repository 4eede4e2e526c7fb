<?xml version="1.0" encoding="UTF-8"?>
<!-- The POM of the jar that contains the client and every module that it needs. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.ruthven</groupId>
  <artifactId>ruthven-client</artifactId>
  <version>${project.version}</version>
  <description>The Java client of Ruthven, a replicated position keeper</description>
  <licenses>
    <license>
      <name>Apache-2.0</name>
    </license>
  </licenses>
</project>
