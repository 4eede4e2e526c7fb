<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.ruthven</groupId>
  <artifactId>ruthven-benchmarks</artifactId>
  <version>0.4.0</version>
  <packaging>pom</packaging>
  <description>Builds the peers together with the product, whose own build does not include them</description>

  <modules>
    <module>..</module>
    <module>aeron</module>
  </modules>
</project>
