<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.ruthven</groupId>
    <artifactId>ruthven</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>ruthven-risk</artifactId>
  <description>Profit, value at risk and exports of a cut</description>

  <dependencies>
    <dependency>
      <groupId>io.ruthven</groupId>
      <artifactId>ruthven-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.ruthven</groupId>
      <artifactId>ruthven-csv</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.ruthven</groupId>
      <artifactId>ruthven-state</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.duckdb</groupId>
      <artifactId>duckdb_jdbc</artifactId>
      <version>2.0.0.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
