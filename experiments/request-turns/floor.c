// 64 connections, each a 300-byte packet every 5 ms; a server that turns every TURN us and answers 1200 bytes; an idle-class thread spoils its caches.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <linux/io_uring.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>
#define N 80
int c[N],s[N];volatile int mode,turn=1000,sleepy;volatile long pk,spins;
long now(int k){struct timespec t;clock_gettime(k,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
void pin(int x){cpu_set_t m;CPU_ZERO(&m);CPU_SET(x,&m);sched_setaffinity(0,sizeof m,&m);}
void until(long t){struct timespec z={t/1000000000,t%1000000000};clock_nanosleep(CLOCK_MONOTONIC,TIMER_ABSTIME,&z,0);}
int A,B;
void*spoil(void*_){pin(A);struct sched_param p={0};sched_setscheduler(0,SCHED_IDLE,&p);long n=64<<20;char*m=malloc(n);for(long i=0;;i=(i+64)%n)m[i]++;}
void*client(void*_){pin(B);int ep=epoll_create1(0);char b[4096]={0};for(int i=0;i<N;i++){struct epoll_event e={EPOLLIN,{.fd=c[i]}};epoll_ctl(ep,EPOLL_CTL_ADD,c[i],&e);}
 for(long step=now(1)/1000000+1;;step++){struct epoll_event e[N];long left;
  if(sleepy)until(step*1000000);
  do{left=step*1000000-now(1);struct timespec t={0,left>0?left:0};int n=epoll_pwait2(ep,e,N,&t,0);for(int i=0;i<n;i++)read(e[i].data.fd,b,4096);}while(left>0);
  for(int i=step%5;i<N;i+=5)write(c[i],b,300);}}
unsigned*st,*ch,*ct,*sa;struct io_uring_sqe*sq;struct io_uring_cqe*cq;int ring;
void add(int op,int fd,void*b,int l,int u){unsigned t=*st;struct io_uring_sqe*e=&sq[t&255];memset(e,0,sizeof*e);e->opcode=op;e->fd=fd;e->addr=(long)b;e->len=l;e->user_data=u;e->msg_flags=MSG_DONTWAIT;sa[t&255]=t&255;__atomic_store_n(st,t+1,__ATOMIC_RELEASE);}
void go(int n){syscall(426,ring,n,n,1,0,0);*ch=*ct;}
void*server(void*_){pin(A);int ep=epoll_create1(0);static char b[N][2048];for(int i=0;i<N;i++){struct epoll_event e={EPOLLIN,{.fd=s[i]}};epoll_ctl(ep,EPOLL_CTL_ADD,s[i],&e);}
 struct io_uring_params p={.flags=1<<12|1<<13};ring=syscall(425,256,&p);if(ring<0)perror("uring");else{char*r=mmap(0,p.sq_off.array+1024,3,MAP_SHARED,ring,0);st=(void*)(r+p.sq_off.tail);sa=(void*)(r+p.sq_off.array);ch=(void*)(r+p.cq_off.head);ct=(void*)(r+p.cq_off.tail);sq=mmap(0,256*64,3,MAP_SHARED,ring,IORING_OFF_SQES);}
 for(;;){long t=now(1);struct epoll_event e[N];int n=epoll_wait(ep,e,N,turn?0:-1);pk+=n;
  if(mode==0){for(int i=0;i<n;i++)recv(e[i].data.fd,b[0],2048,0);for(int i=0;i<n;i++)send(e[i].data.fd,b[0],1200,0);}
  else if(n){for(int i=0;i<n;i++)add(IORING_OP_RECV,e[i].data.fd,b[0],2048,0);go(n);for(int i=0;i<n;i++)add(IORING_OP_SEND,e[i].data.fd,b[0],1200,0);go(n);}
  if(turn)until(t+turn*1000L);}}
void cc(char*n){for(int i=0;i<N;i++)if(setsockopt(s[i],6,TCP_CONGESTION,n,strlen(n)))perror("cc");}
int main(int x,char**v){A=atoi(v[1]);B=atoi(v[2]);int l=socket(2,1,0),one=1;struct sockaddr_in a={2,0,{htonl(0x7f000001)}};socklen_t al=sizeof a;bind(l,(void*)&a,al);listen(l,99);getsockname(l,(void*)&a,&al);
 for(int i=0;i<N;i++){c[i]=socket(2,1,0);connect(c[i],(void*)&a,al);s[i]=accept(l,0,0);setsockopt(c[i],6,1,&one,4);setsockopt(s[i],6,1,&one,4);}
 pthread_t t,sv;pthread_create(&t,0,spoil,0);pthread_create(&t,0,client,0);pthread_create(&sv,0,server,0);clockid_t k;pthread_getcpuclockid(sv,&k);
 char*nm[]={"base","reno","uring","turn2000","turn0","sleepyclient"};
 for(int r=0;r<4;r++){for(int i=0;i<6;i++){cc(i==1?"reno":"bbr");mode=i==2;turn=i==3?2000:i==4?0:1000;sleepy=i==5;usleep(100000);long p=pk,u=now(k);usleep(700000);printf("%s %.2f  ",nm[i],(now(k)-u)/1000.0/(pk-p));}puts("us a packet");}}
